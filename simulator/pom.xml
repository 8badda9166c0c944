<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sunlog</groupId>
    <artifactId>sunlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sunlog-simulator</artifactId>
  <description>A seeded network, disks and clocks around the production code.</description>

  <properties>
    <!-- One test JVM for each 2 cores. These tests open no sockets. -->
    <forkCount>0.5C</forkCount>
    <test.max.ram.percentage>12.5</test.max.ram.percentage>
  </properties>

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
      <artifactId>sunlog-archive</artifactId>
      <scope>test</scope>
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

  <profiles>
    <!-- Runs Jazzer on the parsers; see docs/internals/testing.md#fuzzing. -->
    <profile>
      <id>fuzz</id>
      <properties>
        <fuzz.seconds>60</fuzz.seconds>
        <fuzz.targets>all</fuzz.targets>
      </properties>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <version>3.6.4</version>
            <executions>
              <execution>
                <id>fuzz</id>
                <phase>test</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <executable>java</executable>
                  <classpathScope>test</classpathScope>
                  <arguments>
                    <argument>-classpath</argument>
                    <classpath/>
                    <argument>io.sunlog.simulator.fuzz.FuzzRunner</argument>
                    <argument>${project.build.directory}/fuzz</argument>
                    <argument>${fuzz.seconds}</argument>
                    <argument>${fuzz.targets}</argument>
                  </arguments>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
