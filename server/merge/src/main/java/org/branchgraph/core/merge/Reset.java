package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/**
 * Gives the target the very records of another snapshot. With the target as its own base nothing
 * can conflict, and unlike a merge this also brings back the garbage that was collected since.
 */
record Reset(Side source, Edits edits) {
  /** Takes the pages of the difference from the target to the source. */
  void write(Iterator<ChangePage> pages) {
    ByteString lastBody = ByteString.EMPTY;
    while (pages.hasNext()) {
      List<Span> contents = new ArrayList<>();
      for (Change change : pages.next().list()) {
        ByteString key = change.key();
        if (change.part().isBody() && !Keys.sameEntity(key, lastBody)) {
          lastBody = key;
          edits.count(1, 0);
        }
        if (change.part() == Part.OUT) {
          edits.link(key, change.after());
        } else if (change.after() == null) {
          edits.write(Records.tombstone(key));
        } else if (change.part() == Part.CONTENT) {
          contents.add(Spans.of(key));
        } else {
          edits.write(Records.of(key, change.after()));
        }
      }
      edits.copy(source, contents);
    }
  }
}
