<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sunlog-yaml</artifactId>
  <description>A strict YAML reader whose errors name the file, line and key.</description>

  <dependencies>
    <dependency>
      <groupId>org.yaml</groupId>
      <artifactId>snakeyaml</artifactId>
    </dependency>
  </dependencies>
</project>
