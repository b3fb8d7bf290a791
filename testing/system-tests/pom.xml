<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierlog</groupId>
    <artifactId>tierlog</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tierlog-system-tests</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-benchmark</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-catalog-benchmark</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tierlog</groupId>
      <artifactId>tierlog-simulated-io</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit-junit6</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The selection of scripts/test. scripts/test-system runs every class, without Surefire. -->
          <includes>
            <include>MainJobTest</include>
            <include>StoredObjectFuzzTest</include>
            <include>ModuleBoundaryTest</include>
          </includes>
          <argLine>${test.jvm.options} -Xmx2g</argLine>
          <systemPropertyVariables>
            <junit.jupiter.execution.timeout.default>10m</junit.jupiter.execution.timeout.default>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
