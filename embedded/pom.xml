<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>driftwood-embedded</artifactId>
  <description>A cluster inside the program's own JVM, for tests and for trying things.</description>

  <dependencies>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-server</artifactId>
      <version>${project.version}</version>
      <!-- It serves no metrics and makes no certificates, and the program may have other versions of these. -->
      <exclusions>
        <exclusion>
          <groupId>io.micrometer</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-tcnative-boringssl-static</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.bouncycastle</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.driftwood</groupId>
      <artifactId>driftwood-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- None of a node's options, as in a user's build. -->
          <argLine>-ea</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>release</id>
      <properties>
        <maven.deploy.skip>false</maven.deploy.skip>
      </properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <configuration>
              <!-- The client's jar has the wire, the transport and Netty. -->
              <artifactSet>
                <includes>
                  <include>io.driftwood:driftwood-server</include>
                  <include>io.driftwood:driftwood-core</include>
                  <include>io.driftwood:driftwood-raft</include>
                  <include>io.microraft:*</include>
                  <include>org.agrona:*</include>
                </includes>
              </artifactSet>
              <relocations combine.children="append">
                <relocation>
                  <pattern>io.microraft</pattern>
                  <shadedPattern>io.driftwood.shaded.io.microraft</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>org.agrona</pattern>
                  <shadedPattern>io.driftwood.shaded.org.agrona</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>org.slf4j.LoggerFactory</pattern>
                  <shadedPattern>io.driftwood.embedded.NodeLoggers</shadedPattern>
                </relocation>
              </relocations>
              <!-- NodeLoggers alone needs the real factory, so it goes in as it was compiled. -->
              <filters combine.children="append">
                <filter>
                  <artifact>io.driftwood:driftwood-embedded</artifact>
                  <excludes>
                    <exclude>io/driftwood/embedded/NodeLoggers.class</exclude>
                  </excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.IncludeResourceTransformer">
                  <resource>io/driftwood/embedded/NodeLoggers.class</resource>
                  <file>${project.build.outputDirectory}/io/driftwood/embedded/NodeLoggers.class</file>
                </transformer>
              </transformers>
            </configuration>
          </plugin>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>flatten-maven-plugin</artifactId>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
