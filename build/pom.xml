<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>driftwood-build</artifactId>
  <description>The prelinker, which ./driftwood runs on a node's jars when it builds. It is not shipped.</description>

  <dependencies>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-cli</artifactId>
      <version>${project.version}</version>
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
