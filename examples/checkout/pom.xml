<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-examples</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>checkout</artifactId>
  <description>A checkout that is safe across a crash of its caller.</description>

  <properties>
    <example.class>io.sunlog.examples.checkout.CheckoutMain</example.class>
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.sunlog</groupId>
      <artifactId>sunlog-server</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
