<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tollgate</groupId>
    <artifactId>tollgate</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tollgate-trino-plugin</artifactId>
  <description>An access control for Trino, which keeps tables within their allowed sites.</description>

  <!-- Trino loads this jar alone, so it may depend on nothing but the SPI. -->
  <dependencies>
    <dependency>
      <!-- The last version that Java 17 can compile against. -->
      <groupId>io.trino</groupId>
      <artifactId>trino-spi</artifactId>
      <version>435</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
