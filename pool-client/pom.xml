<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergepool</groupId>
    <artifactId>mergepool-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>mergepool-pool-client</artifactId>
  <description>Scheduler clients for storage nodes and executors</description>

  <dependencies>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-common</artifactId>
    </dependency>
  </dependencies>
</project>
