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
  <artifactId>pulse-replication</artifactId>
  <description>Raft replication, durable log and replica recovery</description>

  <dependencies>
    <dependency>
      <groupId>dev.pulsecache</groupId>
      <artifactId>pulse-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- The raft package uses io.microraft.impl; see its package-info.java before upgrading. -->
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
      <version>0.9</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
