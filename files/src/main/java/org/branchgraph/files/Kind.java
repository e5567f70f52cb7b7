package org.branchgraph.files;

/** What a file's rows describe. */
enum Kind {
  ENTITIES,
  LINKS
}
