<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierlog</groupId>
    <artifactId>tierlog</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tierlog-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-local-store</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
