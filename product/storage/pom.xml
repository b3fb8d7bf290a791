<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierlog</groupId>
    <artifactId>tierlog</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tierlog-storage</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-common</artifactId>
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
      <groupId>org.xerial.snappy</groupId>
      <artifactId>snappy-java</artifactId>
      <!-- The version that kafka-clients uses. -->
      <version>1.1.10.7</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
      <!-- The version that kafka-clients uses. -->
      <version>1.11.2</version>
    </dependency>
  </dependencies>
</project>
