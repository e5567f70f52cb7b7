package org.branchgraph.core.graph;

/** The kinds of record that an entity has, in key order. The order is part of the stored format. */
@SuppressWarnings("EnumOrdinal")
public enum Part {
  /** Its type and the props that it was created with. The entity exists while this does. */
  HEADER,
  /** One prop set or removed since; or under the empty name, {@link Keys#kept}. */
  PROP,
  CONTENT,
  /** The collector means to remove it, or has: see {@link Condemned}. */
  CONDEMNED,
  OUT,
  IN,
  /** Some entity that links to it is condemned. */
  SOURCES_CONDEMNED,
  /** A transaction read it while it was condemned. */
  PARDON,
  /** In a mirror: the sum of the hashes of its records, incoming links aside. */
  OWNER_HASH,
  /** Under the root: how far another branch has been merged into this one. */
  MERGED;

  private static final Part[] ALL = values();
  static final int COUNT = ALL.length;

  public static Part of(byte code) {
    return ALL[code];
  }

  public byte code() {
    return (byte) ordinal();
  }

  /** Whether it holds users' data, and is no job's bookkeeping. */
  public boolean isData() {
    return isOwned() || this == IN;
  }

  /** Whether merges depend on it, so that any version of it counts as a commit. */
  public boolean isMerged() {
    return isData() || this == MERGED;
  }

  /** Whether it counts toward its entity's owner hash. An incoming link is another's. */
  public boolean isOwned() {
    return isBody() || this == OUT;
  }

  /** Whether it is part of the entity itself: its type, props or content. */
  public boolean isBody() {
    return this == HEADER || this == PROP || this == CONTENT;
  }

  /** The collector's records are no user data, and count only in the layer that holds them. */
  public boolean isCollectors() {
    return this == CONDEMNED || this == SOURCES_CONDEMNED || this == PARDON;
  }
}
