package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The generator processes of one run. All follow the same steps, and meet between them by leaving
 * notes on a branch of the cluster under test, so they need no other channel and no common clock.
 */
final class Team implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration WAIT_MAX = Duration.ofHours(2);
  private static final Duration NOTES_LIFE = Duration.ofMinutes(10);
  private static final String GAVE_UP = "gave-up";
  private static final int PIECE_BYTES = 8 << 20;

  private final String run;
  private final int part;
  private final int parts;
  private final @Nullable Branch notes;
  private int meetings;

  Team(Database database, String run, int part, int parts) {
    this.run = run;
    this.part = part;
    this.parts = parts;
    this.notes = parts == 1 ? null : Patience.get(() -> forkOrFind(database, run + "-notes"));
  }

  /** The same processes, for work beside the rest. It meets for purposes of its own. */
  Team(Team all) {
    run = all.run;
    part = all.part;
    parts = all.parts;
    notes = all.notes;
  }

  static Team alone(Database database) {
    return new Team(database, "", 0, 1);
  }

  int size() {
    return parts;
  }

  /** The first process does whatever is done only once. */
  boolean isFirst() {
    return part == 0;
  }

  int part() {
    return part;
  }

  /** Differs between runs, so that one does not write the values that another left on main. */
  long salt() {
    return (long) run.hashCode() * parts + part;
  }

  boolean owns(long item) {
    return item % parts == part;
  }

  /** Returns once all have come, in all processes at nearly the same moment. */
  void meet(String purpose) {
    gather(purpose, ByteString.EMPTY);
  }

  /** Returns what each process brought, in the order of their parts. */
  List<ByteString> gather(String purpose, ByteString mine) {
    String meeting = meetings++ + "-" + purpose + "/";
    if (notes == null) {
      return List.of(mine);
    }
    post(notes, meeting + part, mine);
    return collect(notes, meeting);
  }

  long sum(String purpose, long mine) {
    return gather(purpose, ByteString.copyFromUtf8(Long.toString(mine))).stream()
        .mapToLong(number -> Long.parseLong(number.toStringUtf8()))
        .sum();
  }

  /** Sends each process its own message, and returns those sent to this one. */
  List<ByteString> exchange(String purpose, List<ByteString> messages) {
    String meeting = meetings++ + "-" + purpose + "/";
    Branch board = notes;
    if (board == null) {
      return messages;
    }
    // The message to itself is often by far the largest, and need not travel.
    Tasks.forEach(
        parts,
        8,
        to ->
            post(
                board,
                meeting + to + "/" + part,
                to == part ? ByteString.EMPTY : messages.get(to)));
    List<ByteString> received = new ArrayList<>(collect(board, meeting + part + "/"));
    received.set(part, messages.get(part));
    return received;
  }

  /** Counts from 0, and gives each number to just one of the processes that use this name. */
  IntSupplier counter(String name) {
    Branch board = notes;
    if (board == null) {
      return new AtomicInteger()::getAndIncrement;
    }
    return () -> Patience.get(() -> draw(board, "counter/" + name));
  }

  /** A number whose commit was lost is drawn again, and one that was not must be used. */
  private static int draw(Branch board, String id) {
    while (true) {
      try (Transaction tx = board.transaction(Isolation.STRONG)) {
        long drawn = tx.get(id).map(counter -> (Long) counter.props().get("next")).orElse(0L);
        tx.put(id, "Note", Map.of("next", drawn + 1), ByteString.EMPTY);
        tx.keep(id);
        if (Patience.settle(tx).isPresent()) {
          return (int) drawn;
        }
      }
    }
  }

  /** Tells the others not to wait for this process. */
  void giveUp(RuntimeException cause) {
    if (notes != null) {
      try {
        post(notes, GAVE_UP, ByteString.copyFromUtf8("part " + part + ": " + cause.getMessage()));
      } catch (RuntimeException e) {
        cause.addSuppressed(e);
      }
    }
  }

  /** Leaves the notes for a while, since others may still be reading the last ones. */
  @Override
  public void close() {
    if (notes != null && isFirst()) {
      notes.setTimeToLive(NOTES_LIFE);
    }
  }

  private static Branch forkOrFind(Database database, String name) {
    try {
      return database.branch("main").fork(name);
    } catch (AlreadyExistsException forkedByAnother) {
      return database.branch(name);
    }
  }

  /** A long note continues in further entities, which are written first. */
  private static void post(Branch board, String id, ByteString note) {
    boolean more = note.size() > PIECE_BYTES;
    if (more) {
      post(board, id + "+", note.substring(PIECE_BYTES));
    }
    ByteString piece = more ? note.substring(0, PIECE_BYTES) : note;
    try {
      Patience.commit(
          board,
          tx -> {
            tx.create(id, "Note", Map.of("more", more), piece);
            tx.link("root", "notes", id);
          });
    } catch (AlreadyExistsException e) {
      throw new IllegalStateException(
          "another process has used this run's name and part; give each run a new name", e);
    }
  }

  private List<ByteString> collect(Branch board, String prefix) {
    List<String> ids = IntStream.range(0, parts).mapToObj(from -> prefix + from).toList();
    long deadline = System.nanoTime() + WAIT_MAX.toNanos();
    while (!Patience.read(board, tx -> allPosted(tx, ids))) {
      if (System.nanoTime() > deadline) {
        throw new IllegalStateException("not all generator processes came to " + prefix);
      }
      Tasks.sleep(POLL);
    }
    return Patience.read(
        board, tx -> tx.getMany(ids, true).stream().map(e -> text(tx, e.orElseThrow())).toList());
  }

  private static boolean allPosted(Transaction tx, List<String> ids) {
    Optional<Entity> gaveUp = tx.get(GAVE_UP, true);
    if (gaveUp.isPresent()) {
      throw new IllegalStateException(gaveUp.get().content().toStringUtf8());
    }
    return tx.getMany(ids, false).stream().allMatch(Optional::isPresent);
  }

  private static ByteString text(Transaction tx, Entity note) {
    return Boolean.TRUE.equals(note.props().get("more"))
        ? note.content().concat(text(tx, tx.get(note.id() + "+", true).orElseThrow()))
        : note.content();
  }
}
