<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>driftwood-torture</artifactId>
  <description>Checks the promises from outside, on real processes under faults. It uses only the public client.</description>

  <dependencies>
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
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
