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
  <artifactId>pulse-grocery</artifactId>
  <description>Grocery example on the public service API</description>

  <dependencies>
    <dependency>
      <groupId>dev.pulsecache</groupId>
      <artifactId>pulse-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <!-- `pulse demo` reads the cluster file from the jar. -->
      <resource>
        <directory>.</directory>
        <targetPath>dev/pulsecache/grocery</targetPath>
        <includes>
          <include>cluster.yaml</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
