<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergepool</groupId>
    <artifactId>mergepool-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>mergepool-test-support</artifactId>
  <description>JUnit extensions for the tests of other modules</description>

  <dependencies>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-common</artifactId>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
  </dependencies>
</project>
