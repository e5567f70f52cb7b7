package org.branchgraph.files;

/** What a file's rows describe. */
enum Kind {
  ENTITIES,
  LINKS,
  /** Each row is an entity and a link, as in a river table. */
  BOTH;

  boolean hasEntities() {
    return this != LINKS;
  }

  boolean hasLinks() {
    return this != ENTITIES;
  }
}
