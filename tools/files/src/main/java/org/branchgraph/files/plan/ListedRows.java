package org.branchgraph.files.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.branchgraph.api.ParallelLinks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;

/**
 * The entities and links for whose sake {@code --replace-all} removes the others. Most have no
 * edit, so no commit notices if another such import has removed them. Any thread may add to it.
 */
public final class ListedRows {
  private static final int ROWS_PER_READ = 1_000;

  /** A source with so many in one read may be a hub, whose whole list would be read many times. */
  private static final int MANY_LINKS = 100;

  private final boolean matter;
  private final Sorter rows;

  ListedRows(ImportOptions options, Scratch scratch) {
    matter = options.existing == ImportOptions.Existing.REPLACE_ALL;
    rows = new Sorter(scratch);
  }

  void addEntity(String id) {
    if (matter) {
      rows.add(Fact.about(id, Tag.ROW, 0, 0, -1));
    }
  }

  void addLink(Link link) {
    if (matter) {
      rows.add(Fact.of(Fact.place(link), Edits.unlink(link)));
    }
  }

  /** Call it after the last commit. */
  public boolean areOn(Branch branch) {
    return Workspace.allHold(branch, rows, ROWS_PER_READ, ListedRows::exist);
  }

  private static boolean exist(Transaction reader, List<Fact> some) {
    List<String> ids = new ArrayList<>();
    SetMultimap<String, ParallelLinks> unseen = HashMultimap.create();
    for (Fact row : some) {
      if (row.tag() == Tag.ROW) {
        ids.add(row.name());
      } else {
        Link link = Link.of(row.edits().getFirst().getUnlink());
        unseen.put(link.source(), Edits.parallelTo(link));
      }
    }
    Consumer<Link> see = link -> unseen.remove(link.source(), Edits.parallelTo(link));
    for (String source : List.copyOf(unseen.keySet())) {
      if (unseen.get(source).size() >= MANY_LINKS) {
        reader.linksAmong(source, unseen.get(source)).forEach(see);
      }
    }
    reader.forEach(List.copyOf(unseen.keySet()), _ -> {}, see);
    return unseen.isEmpty() && reader.getMany(ids, false).stream().allMatch(Optional::isPresent);
  }
}
