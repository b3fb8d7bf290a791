<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierlog</groupId>
    <artifactId>tierlog</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tierlog-controller</artifactId>

  <properties>
    <ratis.version>3.3.0</ratis.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-object-store</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-object-format</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
      <version>${ratis.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
      <version>${ratis.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-simulated-io</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
