package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * What counts toward an owner's hash in a layer that hashes only its own records: those that live,
 * and the tombstones that hide an inherited one. Pruning may remove any other tombstone.
 */
public final class OwnHashes {
  /** No record has this value. */
  public static final ByteString HIDDEN = ByteString.fromHex("ff");

  private OwnHashes() {}

  /** The versions, with a value in place of each tombstone that counts. */
  public static List<Version> counted(
      List<Version> versions, Lookups lookups, View inherited, Deadline deadline) {
    List<ByteString> removed =
        versions.stream().filter(OwnHashes::isRemoval).map(Version::getKey).toList();
    Iterator<@Nullable ByteString> below = lookups.values(inherited, removed, deadline);
    List<Version> counted = new ArrayList<>(versions.size());
    for (Version version : versions) {
      boolean hides = isRemoval(version) && below.next() != null;
      counted.add(hides ? version.toBuilder().setValue(HIDDEN).build() : version);
    }
    return counted;
  }

  private static boolean isRemoval(Version version) {
    return !version.hasValue() && Keys.part(version.getKey()).isOwned();
  }
}
