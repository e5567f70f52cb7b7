package org.branchgraph.files.parts;

import static org.branchgraph.client.Isolation.STRONG;
import static org.branchgraph.client.Isolation.WEAK;
import static org.branchgraph.files.Graph.ROOT;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.files.Retry;
import org.branchgraph.files.Workspace;

/**
 * What the parts of an import tell each other: named texts, each written once.
 *
 * <p>They are kept entities of a small fork of the branch. So the parts need no shared folder to
 * write to, and a mark is as durable as the commits that it vouches for. Any thread may call it.
 */
public final class Ledger {
  private static final String VALUE = "value";
  private static final Duration POLL = Duration.ofMillis(250);

  /** For so long, a part that is started again learns that its import has ended. */
  private static final Duration AFTERLIFE = Duration.ofDays(7);

  private final Branch marks;

  private Ledger(Branch marks) {
    this.marks = marks;
  }

  /** Joins the import into a branch, or begins one if the branch is empty. */
  static Ledger open(Branch target) {
    String name = "import-in-parts-" + target.id();
    try {
      return new Ledger(Retry.patiently(() -> target.database().branch(name)));
    } catch (NotFoundException e) {
      // So no load holds the branch, which would keep it from being read.
    }
    // Asked first: whatever another part has written by then, it wrote after making the ledger.
    if (isEmpty(target)) {
      try {
        Retry.patiently(() -> target.fork(name));
      } catch (AlreadyExistsException e) {
        // Another part, or an earlier run, made it.
      }
    }
    try {
      return new Ledger(Retry.patiently(() -> target.database().branch(name)));
    } catch (NotFoundException e) {
      throw new InvalidArgumentException(
          ("%s is not empty, and no part can tell what the whole table corrects there; import into"
                  + " an empty branch, or without --part")
              .formatted(target));
    }
  }

  /** Whether the branch has nothing but root. */
  public static boolean isEmpty(Branch branch) {
    return Workspace.readLatest(
        branch,
        reader ->
            reader.scan(null).allMatch(entity -> entity.id().equals(ROOT))
                && reader.linksFrom(ROOT).findAny().isEmpty());
  }

  /** No other import's ledger has the same. */
  String ref() {
    return marks.ref();
  }

  String name() {
    return marks.name();
  }

  /** It may miss a mark of the last seconds. */
  Optional<String> get(String name) {
    return Retry.patiently(() -> marks.run(WEAK, reader -> reader.get(name))).map(Ledger::value);
  }

  /** It misses none. */
  boolean has(String name) {
    return Workspace.readLatest(marks, reader -> reader.get(name)).isPresent();
  }

  InvalidArgumentException mustStartAnew(String cause) {
    return new InvalidArgumentException(
        "%s; to start anew on an empty branch, delete the branch %s".formatted(cause, name()));
  }

  /** Sets a mark unless it is there, and returns the value that it has. */
  String propose(String name, String value) {
    try {
      return Retry.patiently(
          () ->
              marks.run(
                  STRONG,
                  transaction -> {
                    transaction.create(name, "Mark", Map.of(VALUE, value));
                    transaction.keep(name);
                    return value;
                  }));
    } catch (AlreadyExistsException e) {
      return require(name);
    }
  }

  /** The value of a mark that is known to be set. */
  String require(String name) {
    return value(latest(name));
  }

  /** As it was when the import began. */
  Entity root() {
    return latest(ROOT);
  }

  private Entity latest(String id) {
    return Workspace.readLatest(marks, reader -> reader.get(id)).orElseThrow();
  }

  /** Does the work unless a mark says that it is done, and returns its count either way. */
  long once(String name, LongSupplier work) {
    return Long.parseLong(
        get(name).orElseGet(() -> propose(name, Long.toString(work.getAsLong()))));
  }

  /** Waits without limit for marks of {@link #once}, and says at which index it has to. */
  List<Long> await(List<String> names, IntConsumer waitsFor) {
    while (true) {
      List<Optional<Entity>> found =
          Retry.patiently(() -> marks.run(WEAK, reader -> reader.getMany(names, false)));
      int missing = found.indexOf(Optional.<Entity>empty());
      if (missing < 0) {
        return found.stream().map(mark -> Long.parseLong(value(mark.orElseThrow()))).toList();
      }
      waitsFor.accept(missing);
      do {
        LockSupport.parkNanos(POLL.toNanos());
        if (Thread.currentThread().isInterrupted()) {
          throw new CancellationException();
        }
      } while (get(names.get(missing)).isEmpty());
    }
  }

  void expire() {
    Retry.patiently(
        () -> {
          marks.setTimeToLive(AFTERLIFE);
          return true;
        });
  }

  private static String value(Entity mark) {
    return String.valueOf(mark.props().get(VALUE));
  }
}
