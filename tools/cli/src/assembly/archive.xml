<?xml version="1.0" encoding="UTF-8"?>
<!-- The image, packed for other machines. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <fileSets>
    <fileSet>
      <directory>${project.build.directory}/image</directory>
      <outputDirectory/>
    </fileSet>
  </fileSets>
</assembly>
