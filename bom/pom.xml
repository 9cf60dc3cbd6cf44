<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <!-- No parent, so that importing this BOM manages no third-party version. -->
  <groupId>dev.pulsecache</groupId>
  <artifactId>pulse-bom</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <description>The versions of the Pulse Cache libraries</description>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-protocol</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-config</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-transport</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-runtime</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-replication</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-store</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-http</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-sidecar</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>dev.pulsecache</groupId>
        <artifactId>pulse-launcher</artifactId>
        <version>${project.version}</version>
      </dependency>
    </dependencies>
  </dependencyManagement>
</project>
