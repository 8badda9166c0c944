<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>sunlog-simulator</artifactId>
  <description>A seeded network, disks and clocks around the production code.</description>

  <dependencies>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-inventory</artifactId>
    </dependency>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-checker</artifactId>
    </dependency>
    <!-- Only for io.sunlog.server.translation. -->
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-server</artifactId>
    </dependency>
  </dependencies>
</project>
