<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.pulsecache</groupId>
    <artifactId>pulse-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>pulse-testkit</artifactId>
  <description>Unit tests of handlers on the real runtime and store, in memory</description>

  <dependencies>
    <dependency>
      <groupId>dev.pulsecache</groupId>
      <artifactId>pulse-in-memory</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.pulsecache</groupId>
      <artifactId>pulse-store</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- As in an application's build, which sets no JVM option. -->
          <argLine>-ea</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
