<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergepool</groupId>
    <artifactId>mergepool-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>mergepool-node</artifactId>
  <description>The storage node process</description>

  <properties>
    <test.fork.count>0.1C</test.fork.count>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-shard</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-frontend</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-postgres</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-pool-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-client</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
