<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>driftwood-gateway</artifactId>
  <description>The Java client as a child process of a program in another language.</description>

  <dependencies>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
