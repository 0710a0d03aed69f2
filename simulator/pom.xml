<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>driftwood-simulator</artifactId>
  <description>Runs nodes and programs in one thread from a seed, under faults.</description>

  <dependencies>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-freight</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
