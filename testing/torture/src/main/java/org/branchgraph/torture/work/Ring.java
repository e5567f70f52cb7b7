package org.branchgraph.torture.work;

import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.branchgraph.client.Transaction;

/** Entities linked in one cycle, so that any member reaches all the others. */
record Ring(String name, int size) {
  private static final String NEXT = "next";
  private static final String HOLDS = "keeps";

  String member(int index) {
    return name + "/" + index;
  }

  /** An entity and a link for each member. */
  long records() {
    return 2L * size;
  }

  void createAttached(Transaction tx) {
    IntStream.range(0, size).forEach(i -> tx.create(member(i), "Ring", Map.of("index", i)));
    IntStream.range(0, size)
        .forEach(i -> tx.link(member(i), NEXT, member((i + 1) % size), "k", Map.of()));
    attach(tx, 0);
  }

  void attach(Transaction tx, int index) {
    tx.link("root", HOLDS, member(index), "k", Map.of());
  }

  void detach(Transaction tx) {
    tx.unlink("root", HOLDS, member(0), "k");
  }

  long countRecords(Transaction tx) {
    return tx.getLinked(IntStream.range(0, size).mapToObj(this::member).toList(), false).stream()
        .flatMap(Optional::stream)
        .mapToLong(found -> 1 + found.links().size())
        .sum();
  }
}
