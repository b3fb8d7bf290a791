<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierlog</groupId>
    <artifactId>tierlog</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tierlog-coordinator</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-metadata</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-simulated-io</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.re2j</groupId>
      <artifactId>re2j</artifactId>
      <version>1.8</version>
    </dependency>
  </dependencies>
</project>
