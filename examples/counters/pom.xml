<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-examples</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>counters</artifactId>
  <description>Replicated counters: a state machine on the embedded node.</description>

  <properties>
    <example.class>io.sunlog.examples.counters.Counters</example.class>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-node</artifactId>
    </dependency>
  </dependencies>
</project>
