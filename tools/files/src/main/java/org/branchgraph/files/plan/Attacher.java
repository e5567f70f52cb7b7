package org.branchgraph.files.plan;

import static java.util.stream.Collectors.toSet;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.ParallelLinks;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.branchgraph.files.Progress;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.rows.LinkKeys;
import org.branchgraph.files.scratch.Fact;

/**
 * Gives root as few {@code contains} links as make the whole import reachable.
 *
 * <p>It starts from the heads of the files' own graph. If some of its entities were on the branch
 * before, other links may reach some of those, and only the branch can tell.
 */
public final class Attacher {
  private static final int HEADS_PER_CHECK = 200;
  private static final int LINKS_PER_COMMIT = 2_000;
  private static final int SOURCES_SAMPLED = 16;

  /** For more heads than this, one walk from root costs less than a walk back from each. */
  private static final int BACKWARD_WALKS_MAX = 32;

  /** How many heads are held for one walk from root. */
  private static final int DOUBTFUL_MAX = 500_000;

  private final Workspace workspace;
  private final ImportCommits commits;
  private final Progress progress;
  private final LongAdder attached = new LongAdder();
  private final Set<String> doubtful = new TreeSet<>();

  public Attacher(Workspace workspace, ImportCommits commits, Progress progress) {
    this.commits = commits;
    this.workspace = workspace;
    this.progress = progress;
  }

  /** Call it once the import's links are written. Returns the number of links that it added. */
  public long attach(Plan plan) {
    plan.outline.findHeads();
    progress.begin("entities checked for a path from root", 0);

    int size = plan.existingEntities.sum() > 0 ? HEADS_PER_CHECK : LINKS_PER_COMMIT;
    plan.ids.forEachRange(
        ids -> {
          Iterator<List<Fact>> heads =
              Iterators.partition(
                  Iterators.filter(ids, id -> plan.outline.isHead(id.number())), size);
          heads.forEachRemaining(some -> link(orphans(Lists.transform(some, Fact::name), plan)));
        });
    settleDoubts();
    return attached.sum();
  }

  /** Most heads have either no incoming link, or one from root, left by an earlier import. */
  private List<String> orphans(List<String> heads, Plan plan) {
    progress.add(heads.size());
    if (plan.existingEntities.sum() == 0) {
      return heads;
    }
    List<List<String>> sources =
        workspace.run(transaction -> heads.stream().map(id -> sourcesOf(transaction, id)).toList());
    List<String> orphans = new ArrayList<>();
    for (int i = 0; i < heads.size(); i++) {
      if (sources.get(i).isEmpty()) {
        orphans.add(heads.get(i));
      } else if (!sources.get(i).contains(ROOT)) {
        doubt(heads.get(i));
      }
    }
    return orphans;
  }

  private synchronized void doubt(String head) {
    doubtful.add(head);
    if (doubtful.size() == DOUBTFUL_MAX) {
      settleDoubts();
    }
  }

  private void settleDoubts() {
    if (doubtful.size() > BACKWARD_WALKS_MAX) {
      workspace.run(this::removeReachable);
    }
    // A head is struck off only for one that is still listed, so one of every cycle remains.
    for (String head : List.copyOf(doubtful)) {
      if (workspace.run(transaction -> isReached(transaction, head))) {
        doubtful.remove(head);
      }
    }
    Iterables.partition(doubtful, LINKS_PER_COMMIT).forEach(this::link);
    doubtful.clear();
  }

  private static List<String> sourcesOf(Transaction transaction, String id) {
    return transaction.traverse(Traversal.in(id).maxDepth(1).limit(SOURCES_SAMPLED)).toList();
  }

  private Set<String> removeReachable(Transaction transaction) {
    Iterator<String> reached = transaction.traverse(Traversal.out(ROOT)).iterator();
    while (!doubtful.isEmpty() && reached.hasNext()) {
      doubtful.remove(reached.next());
    }
    return doubtful;
  }

  private boolean isReached(Transaction transaction, String head) {
    return transaction
        .traverse(Traversal.in(head))
        .anyMatch(id -> id.equals(ROOT) || doubtful.contains(id));
  }

  private void link(List<String> unreached) {
    // A chunk that no file or array has is garbage.
    List<String> heads = unreached.stream().filter(id -> !Chunks.isChunk(id)).toList();
    if (heads.isEmpty()) {
      return;
    }
    commits.commit(Isolation.STRONG, strong -> link(strong, uncontained(strong, heads)));
    attached.add(heads.size());
  }

  private static void link(Transaction strong, Stream<String> heads) {
    heads.forEach(head -> strong.edit(Edits.link(LinkKeys.attaching(head))));
  }

  /** A link that root has got meanwhile may have the same key, and must keep its props. */
  private static Stream<String> uncontained(Transaction strong, List<String> heads) {
    Set<ParallelLinks> among =
        heads.stream().map(LinkKeys::attaching).map(Edits::parallelTo).collect(toSet());
    Set<String> contained = strong.linksAmong(ROOT, among).map(Link::target).collect(toSet());
    return heads.stream().filter(head -> !contained.contains(head));
  }
}
