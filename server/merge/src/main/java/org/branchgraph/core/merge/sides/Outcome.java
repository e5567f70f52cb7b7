package org.branchgraph.core.merge.sides;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Version;

/** Takes what a merge decides. A key is written again only after {@link #written}. */
public interface Outcome {
  void write(Version version);

  /** The target keeps this record as it is; had it been another, the merge might differ. */
  void keep(ByteString key);

  /** Reads what has been written by the time of the read, with the tombstones. */
  MergeSide written();

  /** Hands on each write, and keeps nothing. */
  static Outcome onlyTelling(Consumer<Version> writes) {
    return new Outcome() {
      @Override
      public void write(Version version) {
        writes.accept(version);
      }

      @Override
      public void keep(ByteString key) {}

      @Override
      public MergeSide written() {
        return (spans, _, _) -> Collections.nCopies(spans.size(), Pages.EMPTY);
      }
    };
  }

  /** The merge is about to read far more than it writes. */
  default void expectLongSearch() {}
}
