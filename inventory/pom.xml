<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sunlog-inventory</artifactId>
  <description>The ticketing state machine.</description>

  <dependencies>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-statemachine</artifactId>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
