<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergepool</groupId>
    <artifactId>mergepool-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>mergepool-jdbc</artifactId>
  <description>The JDBC driver for jdbc:mergepool: URLs</description>

  <properties>
    <!-- The driver runs in its users' JVMs. -->
    <maven.compiler.release>21</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>flight-sql-jdbc-driver</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergepool</groupId>
      <artifactId>mergepool-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
