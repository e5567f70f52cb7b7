package org.branchgraph.core.transaction.plan;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Edit;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.Check;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Writes;

/** The plan of a few {@link BlindEdits}. Unlike a {@link Plan}, it never reads or gives way. */
public final class BlindPlan {
  /** Each names up to two entities, whose inherited pages are fetched in one round. */
  private static final int EDITS_MAX = 8;

  private final Subjects subjects = new Subjects(true);
  private final List<Version> writes = new ArrayList<>(4);
  private final BlindEdits edits = new BlindEdits(subjects, writes::add);
  private final List<Span> spans = new ArrayList<>(2);

  public static boolean suits(List<Edit> edits) {
    boolean suits = !edits.isEmpty() && edits.size() <= EDITS_MAX;
    for (int i = 0; suits && i < edits.size(); i++) {
      suits = BlindEdits.isBlind(edits.get(i));
    }
    return suits;
  }

  /** Throws if the edits contradict each other. */
  public void add(Edit edit) {
    edits.apply(edit);
  }

  /** What the checks must know of the inherited layers. Call it once, after the last edit. */
  public List<Span> inheritedSpans() {
    for (Subject subject : subjects.all()) {
      spans.add(subject.inheritedSpan());
    }
    return spans;
  }

  /**
   * Adds the checks and the writes. Returns false if some entity's props have to be measured.
   *
   * @param inherited the whole of each of the {@link #inheritedSpans}
   */
  public boolean addTo(CommitRequest.Builder request, List<Page> inherited) {
    int index = 0;
    for (Subject subject : subjects.all()) {
      Page page = inherited.get(index);
      Check.Builder check = subject.check(spans.get(index++), Messages.exists(page), page.bytes());
      if (subject.isSetBlindly() ? !check.hasRoom() : subject.hasLargeProps()) {
        return false;
      }
      request.addChecks(check);
    }
    Writes.pack(lastOfEachKey(), request);
    return true;
  }

  private List<Version> lastOfEachKey() {
    // The sort is stable.
    writes.sort((one, other) -> Spans.ORDER.compare(one.getKey(), other.getKey()));
    for (int i = writes.size() - 2; i >= 0; i--) {
      if (writes.get(i).getKey().equals(writes.get(i + 1).getKey())) {
        writes.remove(i);
      }
    }
    return writes;
  }
}
