<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.branchgraph</groupId>
    <artifactId>branchgraph-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>branchgraph-assembly</artifactId>
  <description>Wires the parts into a node, on any host.</description>

  <dependencies>
    <dependency>
      <groupId>org.branchgraph</groupId>
      <artifactId>branchgraph-merge</artifactId>
    </dependency>
    <dependency>
      <groupId>org.branchgraph</groupId>
      <artifactId>branchgraph-collector</artifactId>
    </dependency>
    <dependency>
      <groupId>org.branchgraph</groupId>
      <artifactId>branchgraph-image</artifactId>
    </dependency>
    <dependency>
      <groupId>org.branchgraph</groupId>
      <artifactId>branchgraph-query</artifactId>
    </dependency>
  </dependencies>
</project>
