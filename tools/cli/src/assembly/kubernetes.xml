<?xml version="1.0" encoding="UTF-8"?>
<!-- What only "tollgate kubernetes" needs. It unpacks over the release archive, which has its licences. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>kubernetes</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>io.fabric8:*</include>
        <include>org.snakeyaml:snakeyaml-engine</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
