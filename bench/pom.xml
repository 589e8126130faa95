<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergepool</groupId>
    <artifactId>mergepool-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>mergepool-bench</artifactId>
  <description>Workloads, the reference copy and checkers</description>

  <dependencies>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-executor</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-scheduler</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-math3</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
