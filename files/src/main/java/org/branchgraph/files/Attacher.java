package org.branchgraph.files;

import static org.branchgraph.files.Outline.ROOT;

import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.branchgraph.pump.Workers;

/**
 * Gives root as few {@code contains} links as make the whole import reachable.
 *
 * <p>It starts from the {@link Outline#heads} of the files' own graph. If some of its entities were
 * on the branch before, other links may reach some of those, and only the branch can tell.
 */
final class Attacher {
  private static final int THREADS = 32;
  private static final int HEADS_PER_TRANSACTION = 200;
  private static final int SOURCES_SAMPLED = 16;

  /** For more heads than this, one walk from root costs less than a walk back from each. */
  private static final int BACKWARD_WALKS_MAX = 32;

  private final Workspace workspace;
  private final BatchWriter writer;
  private final Progress progress;

  Attacher(Workspace workspace, BatchWriter writer, Progress progress) {
    this.workspace = workspace;
    this.writer = writer;
    this.progress = progress;
  }

  /** Call it once the import's links are written. Returns the number of links that it added. */
  int attach(List<String> heads, boolean allAreNew) {
    if (allAreNew) {
      return link(heads);
    }
    Set<String> orphans = ConcurrentHashMap.newKeySet();
    Set<String> doubtful = ConcurrentHashMap.newKeySet();
    progress.begin("entities checked for a path from root", heads.size());
    Workers.threads(THREADS)
        .forEach(
            Lists.partition(heads, HEADS_PER_TRANSACTION), some -> sort(some, orphans, doubtful));
    int attached = link(heads.stream().filter(orphans::contains).toList());
    if (doubtful.size() > BACKWARD_WALKS_MAX) {
      workspace.run(transaction -> removeReachable(transaction, doubtful));
    }
    // A head is struck off only for one that is still listed, so one of every cycle remains.
    for (String head : heads) {
      if (doubtful.contains(head) && workspace.run(tx -> isReached(tx, head, doubtful))) {
        doubtful.remove(head);
      }
    }
    return attached + link(heads.stream().filter(doubtful::contains).toList());
  }

  /** Most heads have either no incoming link, or one from root, left by an earlier import. */
  private void sort(List<String> heads, Set<String> orphans, Set<String> doubtful) {
    List<List<String>> sources =
        workspace.run(transaction -> heads.stream().map(id -> sourcesOf(transaction, id)).toList());
    for (int i = 0; i < heads.size(); i++) {
      if (!sources.get(i).contains(ROOT)) {
        (sources.get(i).isEmpty() ? orphans : doubtful).add(heads.get(i));
      }
    }
    progress.add(heads.size());
  }

  private static List<String> sourcesOf(Transaction transaction, String id) {
    return transaction.traverse(Traversal.in(id).maxDepth(1).limit(SOURCES_SAMPLED)).toList();
  }

  private static Set<String> removeReachable(Transaction transaction, Set<String> heads) {
    Iterator<String> reached = transaction.traverse(Traversal.out(ROOT)).iterator();
    while (!heads.isEmpty() && reached.hasNext()) {
      heads.remove(reached.next());
    }
    return heads;
  }

  private static boolean isReached(Transaction transaction, String head, Set<String> others) {
    return transaction
        .traverse(Traversal.in(head))
        .anyMatch(id -> id.equals(ROOT) || others.contains(id));
  }

  private int link(List<String> heads) {
    progress.begin("entities attached to root", heads.size());
    Link link = Link.newBuilder().setSource(ROOT).setType("contains").setKey("0").build();
    writer.write(
        heads, head -> Edit.newBuilder().setLink(link.toBuilder().setTarget(head)).build());
    return heads.size();
  }
}
