package org.branchgraph.torture.work;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.client.Link;
import org.branchgraph.client.Transaction;
import org.branchgraph.torture.check.Event.Read;

/**
 * More parallel links than fit in a page. A few on every page are cells. The others never change,
 * and count as one cell, which is 0 if each of them is listed once.
 */
final class LongList {
  private static final int LINKS = 5_000;
  private static final int CELL_EVERY = 250;
  private static final String TYPE = "list";

  private final String source;
  private final String target;

  LongList(Recorder recorder) {
    this.source = recorder.name("source");
    this.target = recorder.name("sink");
  }

  void create(Transaction tx) {
    tx.create(source, TYPE, Map.of());
    tx.create(target, TYPE, Map.of());
    tx.link("root", "holds", source);
    for (int i = 0; i < LINKS; i++) {
      if (i % CELL_EVERY != 0) {
        tx.link(source, TYPE, target, key(i), Map.of());
      }
    }
  }

  Map<String, Long> edit(Transaction tx, long value, SplittableRandom random) {
    String key = key(CELL_EVERY * random.nextInt(LINKS / CELL_EVERY));
    if (random.nextInt(4) == 0) {
      tx.unlink(source, TYPE, target, key);
      return Map.of(cell(key), 0L);
    }
    tx.link(source, TYPE, target, key, Map.of(Cells.VALUE, value));
    return Map.of(cell(key), value);
  }

  /** By either index, or with the entity, in which case the client keeps the list. */
  CompletableFuture<List<Read>> read(Transaction tx, SplittableRandom random) {
    CompletableFuture<List<Link>> links =
        switch (random.nextInt(3)) {
          case 0 -> tx.linksFromAsync(source, null);
          case 1 -> tx.linksToAsync(target, TYPE);
          default ->
              tx.getLinkedAsync(List.of(source), false)
                  .thenApply(found -> found.getFirst().orElseThrow().links());
        };
    // Off the client's I/O thread, which the other calls are waiting for.
    return links.thenApplyAsync(this::reads);
  }

  private List<Read> reads(List<Link> links) {
    Map<String, Long> values = new HashMap<>();
    for (Link link : links) {
      values.merge(link.key(), Cells.valueOf(link.props(), Cells.VALUE), (a, b) -> Cells.GARBLED);
    }
    List<Read> reads = new ArrayList<>();
    for (int i = 0; i < LINKS; i += CELL_EVERY) {
      reads.add(new Read(cell(key(i)), values.getOrDefault(key(i), 0L)));
      values.remove(key(i));
    }
    boolean whole = values.size() == LINKS - reads.size() && !values.containsValue(Cells.GARBLED);
    reads.add(new Read(cell("others"), whole ? 0 : Cells.GARBLED));
    return reads;
  }

  private String cell(String key) {
    return source + "#" + key;
  }

  /** Of equal length, so that the cells are spread over the pages. */
  private static String key(int index) {
    return Integer.toString(10 * LINKS + index);
  }
}
