<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>driftwood-freight</artifactId>
  <description>The freight planner: an example, and the benchmark's workload. It uses only the public client.</description>

  <dependencies>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-rng-sampling</artifactId>
      <version>1.7</version>
    </dependency>
  </dependencies>
</project>
