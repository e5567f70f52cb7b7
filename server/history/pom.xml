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
  <artifactId>branchgraph-history</artifactId>
  <description>Branches, tags and differences.</description>

  <dependencies>
    <dependency>
      <groupId>org.branchgraph</groupId>
      <artifactId>branchgraph-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.branchgraph</groupId>
      <artifactId>branchgraph-cluster</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../../api/src/main/proto</importPath>
            <importPath>${project.basedir}/../cluster/src/main/proto</importPath>
            <importPath>${project.basedir}/../gateway/src/main/proto</importPath>
            <importPath>${project.basedir}/../model/src/main/proto</importPath>
            <importPath>${project.basedir}/../runtime/src/main/proto</importPath>
            <importPath>${project.basedir}/../shard/src/main/proto</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
