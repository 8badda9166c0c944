<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sunlog-checker</artifactId>
  <description>The history checker, with its own model of the inventory.</description>

  <dependencies>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-28</version>
    </dependency>
  </dependencies>
</project>
