package org.branchgraph.core.graph;

import java.util.HashMap;
import java.util.Map;

/** Tells which commit a version stands for. Sweeps are none. It takes versions in key order. */
public final class UsersCommits {
  /** The versions of the last header, by stamp. */
  private final Map<Long, Version> headers = new HashMap<>();

  private Version last = Version.getDefaultInstance();

  /** The commit's stamp; 0 for a tombstone that a sweep may have written. */
  public long of(Version version) {
    if (Remains.areIn(version) && Keys.part(version.getKey()) == Part.HEADER) {
      if (!version.getKey().equals(last.getKey())) {
        headers.clear();
      }
      last = version;
      headers.put(version.getStamp(), version);
    }
    return headers.get(version.getStamp()) instanceof Version header
            && Remains.isClearedWith(version, header)
        ? 0
        : Remains.writtenAt(version);
  }
}
