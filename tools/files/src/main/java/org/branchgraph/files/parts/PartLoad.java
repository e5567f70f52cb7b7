package org.branchgraph.files.parts;

import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Retry;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.SpoolFile;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/**
 * One part's share in a {@link BulkLoad}. A load that is undone through no fault of its rows, as
 * when all parts were stopped for long, is followed by another <em>attempt</em> with its own marks.
 */
public final class PartLoad {
  public static final int CALLS_AT_ONCE = 4;

  private static final int ATTEMPTS_MAX = 5;
  private static final String BY_COMMITS = "by commits";
  private static final String COMMITTED = "committed";
  private static final String UNDONE = "undone";
  private static final String SENT_ENTITIES = "entities sent";
  private static final String SENT_LINKS = "links sent";
  private static final String LOADED = "loaded";
  private static final String FILE_WITH_ROOT = "file with root";

  /** A file of the part, known to be as it was checked for as long as the consumer has it. */
  record Source(int number, InputFile file, LoneFile rows) {}

  /** Hands over some of the part's files, on several threads. */
  interface Sources {
    void forEach(String what, Consumer<Source> work);
  }

  private final Branch branch;
  private final ImportOptions options;
  private final PartSteps steps;
  private final Ledger ledger;
  private final SpoolFile storage;
  private final LoadSpool spool;

  /** Entities that must exist though no link names them, which only commits can check. */
  private final LongAdder loneEnds = new LongAdder();

  private int attempt;
  private boolean isSpooled;

  PartLoad(Branch branch, ImportOptions options, PartSteps steps, Scratch scratch) {
    this.branch = branch;
    this.options = options;
    this.steps = steps;
    ledger = steps.ledger();
    storage = new SpoolFile(scratch);
    spool = new LoadSpool(storage);
    while (ledger.has(ofAttempt(UNDONE))) {
      attempt++;
    }
    isSpooled = !ledger.has(BY_COMMITS) && !steps.hasFinished(ofAttempt(SENT_LINKS));
  }

  /** Whether it expects each file's rows in its {@link #sink} while they are checked. */
  boolean takesRows() {
    return isSpooled;
  }

  /** Root's row is left to a commit. */
  LoneFile.Rows sink(Source source) {
    return new LoneFile.Rows(
        (entity, _) -> {
          if (entity.id().equals(ROOT)) {
            ledger.propose(FILE_WITH_ROOT, Integer.toString(source.number()));
          } else {
            var creation = source.rows().writeOf(entity).edit().orElseThrow().getCreate();
            spool.add(options.attach ? creation.toBuilder().setKept(true).build() : creation);
          }
        },
        (link, _) -> spool.add(Edits.encode(link)),
        _ -> loneEnds.increment());
  }

  /** Null if all parts are to commit their rows instead. */
  PartImporter.@Nullable Result run(Sources files) {
    while (!ledger.has(COMMITTED)) {
      if (ledger.has(BY_COMMITS)) {
        return null;
      }
      LoadState state = load();
      if (state.getPhase() == Phase.COMMITTED) {
        ledger.propose(COMMITTED, "true");
      } else if (state.getRefusal().getInterrupted() && attempt + 1 < ATTEMPTS_MAX) {
        steps.progress().note("loading anew, since " + state.getRefusal().getMessage());
        ledger.propose(ofAttempt(UNDONE), "true");
        attempt++;
        if (!isSpooled) {
          files.forEach("files read again", source -> source.rows().read(sink(source)));
          isSpooled = true;
        }
      } else {
        turnToCommits(state.getRefusal(), files);
      }
    }
    return finish(files);
  }

  /** Returns how the attempt has ended, which is the same for all parts. */
  private LoadState load() {
    LoadState unsupported = LoadState.newBuilder().setPhase(Phase.UNSUPPORTED).build();
    LongSupplier obstacles = () -> loneEnds.sum() + (storage.isWhole() ? 0 : 1);
    if (steps.finish(ofAttempt("ready to load"), obstacles) > 0) {
      return unsupported;
    }
    BulkLoad load = BulkLoads.into(branch, ofAttempt("import " + ledger.ref()));
    LoadState state = load.begin(options.message);
    // An upgrade may end between the questions of two parts.
    long supported = state.getPhase() == Phase.UNSUPPORTED ? 0 : 1;
    if (ledger.once(ofAttempt("supported"), () -> supported) == 0) {
      if (state.getPhase() == Phase.OPEN) {
        load.undo();
      }
      return unsupported;
    } else if (supported == 0) {
      state = load.begin(options.message);
    }
    if (state.getPhase() == Phase.OPEN && !steps.hasFinished(ofAttempt(SENT_LINKS))) {
      state = send(load);
    }
    steps.once(ofAttempt(SENT_ENTITIES), spool::entities);
    long links = keepingOpen(load, () -> steps.finish(ofAttempt(SENT_LINKS), spool::links));
    return state.getPhase() == Phase.OPEN
        ? load.commit(steps.finish(ofAttempt(SENT_ENTITIES), spool::entities), links)
        : state;
  }

  private LoadState send(BulkLoad load) {
    if (!storage.isWhole()) {
      // An earlier run had the room, and the others count on this part.
      throw Scratch.unwritable(new IOException("it has no room for this part's rows"));
    }
    steps.progress().begin("bytes sent", spool.bytes());
    LoadState state = LoadState.newBuilder().setPhase(Phase.OPEN).build();
    for (int slice = 0; slice < spool.slices(); slice++) {
      String step = ofAttempt("slice %s of %s sent".formatted(slice, spool.slices()));
      if (!steps.hasFinished(step)) {
        state = load.send(spool, slice, Workers.threads(CALLS_AT_ONCE), steps.progress()::add);
        if (state.getPhase() != Phase.OPEN) {
          break;
        }
        steps.once(step, () -> 0);
      }
    }
    return state;
  }

  /** A part that was stopped may need hours to come back and read its files. */
  private static long keepingOpen(BulkLoad load, LongSupplier wait) {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    Runnable touch =
        () -> {
          try {
            load.keepOpen();
          } catch (BranchgraphException e) {
            // The next may get through, and the end of the load reports a lasting failure.
          }
        };
    try {
      var _ = timer.scheduleWithFixedDelay(touch, 2, 2, TimeUnit.MINUTES);
      return wait.getAsLong();
    } finally {
      timer.shutdownNow();
    }
  }

  /** Only if no part has a row to blame. The others wait for one that has, until it skips it. */
  private void turnToCommits(LoadRefusal refusal, Sources files) {
    if (refusal.getMiscounted()) {
      throw ledger.mustStartAnew(
          refusal.getMessage() + ". Some are listed twice, as parallel links without keys are");
    }
    new RefusedRows(refusal, options, steps).blame(files);
    steps.finish("no row to blame", () -> 0);
    ledger.propose(BY_COMMITS, "true");
    if (!refusal.getMessage().isEmpty()) {
      steps.progress().note("committing the rows, since " + refusal.getMessage());
    }
  }

  private PartImporter.Result finish(Sources files) {
    long entities = steps.once(ofAttempt(SENT_ENTITIES), spool::entities);
    if (entities > 0) {
      ledger.propose(PartImporter.HAS_ENTITIES, "true");
    }
    boolean hadEnded = steps.haveAllFinished(LOADED);
    String withRoot = ledger.propose(FILE_WITH_ROOT, "none");
    LongSupplier end =
        () -> {
          if (!withRoot.equals("none")) {
            files.forEach(
                "files searched for root",
                source -> {
                  if (withRoot.equals(Integer.toString(source.number()))) {
                    commitRoot(source.rows());
                  }
                });
          }
          return Retry.patiently(branch::latestStamp);
        };
    long ended = Collections.max(steps.await(LOADED, end));
    if (hadEnded && !digestAt(ended).equals(digestAt(0))) {
      throw ledger.mustStartAnew(
          "this import has ended, and %s has changed since".formatted(branch));
    }
    return new PartImporter.Result(entities, steps.once(ofAttempt(SENT_LINKS), spool::links));
  }

  private void commitRoot(LoneFile rows) {
    try (Workspace workspace = new Workspace(branch)) {
      rows.entities(
          (entity, _) -> {
            if (entity.id().equals(ROOT)) {
              workspace.commit(rows.writeOf(entity).edit().stream().toList());
            }
          });
    }
  }

  private String digestAt(long stamp) {
    Inspector inspector = branch.database().inspector();
    return Iterables.getOnlyElement(
            Retry.patiently(() -> inspector.digests(List.of(branch.ref()), stamp)).values())
        .digest();
  }

  private String ofAttempt(String name) {
    return attempt == 0 ? name : "%s, attempt %s".formatted(name, attempt + 1);
  }
}
