package org.branchgraph.core.collector;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.GarbageEntity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.collector.scan.SpanReading;
import org.branchgraph.core.collector.sweep.Advice;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/**
 * Counts and lists the garbage that a pass would remove. An entity that several marks leave
 * unmarked counts only for the first.
 */
final class DryRun {
  private static final int LISTED_MAX = 10_000;
  private static final int IDS_AT_ONCE = 2000;
  private static final long CALL_MILLIS = 15_000;
  private static final int BYTES_PER_ID = 64;

  private final Views views;
  private final ViewReader reader;
  private final Pass.Builder pass;

  private final EntitySets sets;

  /** By branch. */
  private final Int2ObjectMap<EntitySets.Members> counted = new Int2ObjectOpenHashMap<>();

  DryRun(Views views, ViewReader reader, Pass.Builder pass, EntitySets sets) {
    this.sets = sets;
    this.views = views;
    this.reader = reader;
    this.pass = pass.clearCollected().clearGarbage().clearNotYetDue().clearUnreachable();
  }

  /** Says what the branch's sweep would take up. */
  void list(Branch branch, Advice advice, boolean due) {
    try (Listing listing = new Listing(branch, advice, due)) {
      listing.run();
    }
  }

  /** One branch under one mark. */
  private final class Listing implements AutoCloseable {
    private final Branch branch;
    private final Advice advice;
    private final boolean due;
    private final EntitySets.Members met = sets.new Members();
    private final List<String> unread = new ArrayList<>();

    Listing(Branch branch, Advice advice, boolean due) {
      this.branch = branch;
      this.advice = advice;
      this.due = due;
    }

    void run() {
      Iterators.partition(advice.seeds(), IDS_AT_ONCE)
          .forEachRemaining(
              seeds -> {
                meetExisting(seeds);
                while (!unread.isEmpty()) {
                  List<String> last =
                      unread.subList(Math.max(0, unread.size() - IDS_AT_ONCE), unread.size());
                  List<String> ids = List.copyOf(last);
                  last.clear();
                  sets.hold(-weight(ids));
                  meetNeighbours(ids);
                }
              });
    }

    @Override
    public void close() {
      met.close();
      sets.hold(-weight(unread));
    }

    private static long weight(List<String> ids) {
      return ids.stream()
          .mapToLong(id -> BYTES_PER_ID + (long) Character.BYTES * id.length())
          .sum();
    }

    /** The mark also suspects an id of which the branch has only tombstones left. */
    private void meetExisting(List<String> ids) {
      View view = views.latest(branch, reader.lane().deadline(CALL_MILLIS));
      new SpanReading(reader)
          .live(
              view,
              Lists.transform(ids, id -> Spans.of(Keys.header(id))),
              (header, index) -> meet(ids.get(index)));
    }

    private void meet(String id) {
      if (counted.computeIfAbsent(branch.getId(), unused -> sets.new Members()).add(id)) {
        count(GarbageEntity.newBuilder().setBranch(branch.getName()).setId(id));
      }
      // The seeds leave out what a fork inherits and has not written to.
      if (branch.getParent() != 0 && met.add(id)) {
        unread.add(id);
        sets.hold(weight(List.of(id)));
      }
    }

    private void count(GarbageEntity.Builder entity) {
      if (due) {
        pass.setCollected(pass.getCollected() + 1);
        if (pass.getGarbageCount() < LISTED_MAX) {
          pass.addGarbage(entity);
        }
      } else {
        pass.setNotYetDue(pass.getNotYetDue() + 1);
        if (pass.getUnreachableCount() < LISTED_MAX) {
          pass.addUnreachable(entity);
        }
      }
    }

    private void meetNeighbours(List<String> ids) {
      View view = views.latest(branch, reader.lane().deadline(CALL_MILLIS));
      List<String> ends = new ArrayList<>();
      new SpanReading(reader)
          .live(
              view,
              Lists.transform(ids, id -> Spans.entity(id, Part.OUT, Part.IN)),
              (version, index) -> {
                Link.Builder link = Keys.link(version.getKey());
                ends.add(
                    Keys.part(version.getKey()) == Part.OUT ? link.getTarget() : link.getSource());
                if (ends.size() == IDS_AT_ONCE) {
                  meetUnmarked(ends);
                }
              });
      meetUnmarked(ends);
    }

    private void meetUnmarked(List<String> ends) {
      advice.unmarkedOf(ends).forEach(this::meet);
      ends.clear();
    }
  }
}
