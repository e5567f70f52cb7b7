package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;

/** The values of a {@link Part#CONDEMNED} record. */
public final class Condemned {
  /** The entity goes unless it is pardoned or changed first. */
  public static final ByteString FLAGGED = ByteString.EMPTY;

  /** Written by the commit that removed the entity. */
  public static final ByteString SWEPT = ByteString.copyFrom(new byte[] {1});

  private Condemned() {}
}
