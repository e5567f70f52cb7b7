package org.branchgraph.files.read;

/** What a file's rows describe. */
public enum Kind {
  ENTITIES,
  LINKS,
  /** Each row is an entity and a link, as in a river table. */
  BOTH;

  public boolean hasEntities() {
    return this != LINKS;
  }

  public boolean hasLinks() {
    return this != ENTITIES;
  }
}
