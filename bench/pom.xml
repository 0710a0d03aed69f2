<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>driftwood-bench</artifactId>
  <description>The bench and demo commands: the freight example under an open-loop load, measured and audited.</description>

  <dependencies>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-freight</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
