package org.branchgraph.files.parts;

import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Retry;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.SpoolFile;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.LoadAttempts;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/**
 * One part's share in a {@link BulkLoad}. A load that is undone through no fault of its rows, as
 * when all parts were stopped for long, is followed by another <em>attempt</em> with its own marks.
 */
public final class PartLoad {
  public static final int CALLS_AT_ONCE = 4;

  private static final int IDS_PER_READ = 1000;

  /** The mark that holds an attempt's stamp, or one of the next three. */
  private static final String STAMP = "supported";

  private static final long NO_LOAD = 0;
  private static final long NEVER_OPENED = -1;

  /** What a part of 0.6.0 writes. */
  private static final long STAMP_UNKNOWN = 1;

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
    if (ledger.has(COMMITTED)) {
      long stamp = Long.parseLong(ledger.require(ofAttempt(STAMP)));
      return finish(files, OptionalLong.of(stamp));
    } else if (ledger.has(BY_COMMITS)) {
      return null;
    }
    LoadAttempts.Ending ending = LoadAttempts.run(new Share(files), steps.progress()::note);
    LoadRefusal refusal = ending.state().getRefusal();
    if (ending.outcome() == LoadAttempts.Outcome.COMMITTED) {
      ledger.propose(COMMITTED, "true");
      long stamp = ending.state().getStamp();
      return finish(files, ending.tookPart() ? OptionalLong.empty() : OptionalLong.of(stamp));
    } else if (ending.outcome() == LoadAttempts.Outcome.UNDONE) {
      requireOnlyLinksToSkip(refusal, files);
    }
    steps.finish("no row to blame", () -> 0);
    ledger.propose(BY_COMMITS, "true");
    if (!refusal.getMessage().isEmpty()) {
      steps.progress().note("committing the rows, since " + refusal.getMessage());
    }
    return null;
  }

  /** The parts agree on each attempt, and on what has been sent to it, in the ledger. */
  private final class Share implements LoadAttempts.Sender {
    private final Sources files;
    private BulkLoad load = loadOfAttempt();

    Share(Sources files) {
      this.files = files;
    }

    @Override
    public BulkLoad load() {
      return load;
    }

    @Override
    public LoadState open() {
      if (!isSpooled && !steps.hasFinished(ofAttempt(SENT_LINKS))) {
        files.forEach("files read again", source -> source.rows().read(sink(source)));
        isSpooled = true;
      }
      LongSupplier obstacles = () -> loneEnds.sum() + (storage.isWhole() ? 0 : 1);
      if (steps.finish(ofAttempt("ready to load"), obstacles) > 0) {
        return stateOf(NO_LOAD);
      }
      String mark = ofAttempt(STAMP);
      if (ledger.has(mark)) {
        return stateOf(Long.parseLong(ledger.require(mark)));
      }
      LoadState own = load.begin(options.message);
      long agreed = ledger.once(mark, () -> markOf(own));
      if (agreed == markOf(own) || agreed == STAMP_UNKNOWN) {
        return own;
      } else if (own.getPhase() == Phase.OPEN) {
        // The cluster has changed between the questions of two parts.
        load.undo();
      }
      return stateOf(agreed);
    }

    private static long markOf(LoadState opened) {
      return LoadAttempts.isDeclined(opened)
          ? NO_LOAD
          : opened.getStamp() == 0 ? NEVER_OPENED : opened.getStamp();
    }

    private LoadState stateOf(long mark) {
      LoadState.Builder state = LoadState.newBuilder();
      if (mark == NO_LOAD) {
        return state.setPhase(Phase.UNSUPPORTED).build();
      } else if (mark == NEVER_OPENED) {
        state.getRefusalBuilder().setMessage("it was undone as it opened").setInterrupted(true);
        return state.setPhase(Phase.UNDONE).build();
      }
      return mark == STAMP_UNKNOWN ? load.begin(options.message) : load.rejoin(mark);
    }

    @Override
    public LoadState send() {
      return steps.hasFinished(ofAttempt(SENT_LINKS))
          ? LoadState.newBuilder().setPhase(Phase.OPEN).build()
          : sendSlices(load);
    }

    @Override
    public LoadAttempts.Counts awaitAll() {
      steps.once(ofAttempt(SENT_ENTITIES), spool::entities);
      long links = steps.finish(ofAttempt(SENT_LINKS), spool::links);
      return new LoadAttempts.Counts(
          steps.finish(ofAttempt(SENT_ENTITIES), spool::entities), links);
    }

    @Override
    public boolean isRepeat() {
      return attempt > 0;
    }

    @Override
    public void moveOn() {
      ledger.propose(ofAttempt(UNDONE), "true");
      attempt++;
      load = loadOfAttempt();
    }

    /** The load outlasts a part, which can be run again. */
    @Override
    public LoadState fail(RuntimeException failure) {
      throw failure;
    }
  }

  private BulkLoad loadOfAttempt() {
    return BulkLoads.into(branch, ofAttempt("import " + ledger.ref()));
  }

  private LoadState sendSlices(BulkLoad load) {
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

  /**
   * Only commits can skip a link. The other parts wait for one that has a row to blame, until it
   * skips it.
   */
  private void requireOnlyLinksToSkip(LoadRefusal refusal, Sources files) {
    if (refusal.getInterrupted()) {
      throw BulkLoads.failure(refusal);
    } else if (refusal.getMiscounted()) {
      throw ledger.mustStartAnew(
          refusal.getMessage() + ". Some are listed twice, as parallel links without keys are");
    }
    new RefusedRows(refusal, options, steps).blame(files);
    if (refusal.getMissingIdsCount() == 0) {
      throw ledger.mustStartAnew(
          refusal.getMessage().isEmpty()
              ? "the load was undone, and no other can begin"
              : "the load was undone, since " + refusal.getMessage());
    }
  }

  /**
   * @param earlier the load's stamp, or one below it, if it committed before this run
   */
  private PartImporter.Result finish(Sources files, OptionalLong earlier) {
    long entities = steps.once(ofAttempt(SENT_ENTITIES), spool::entities);
    if (entities > 0) {
      ledger.propose(PartImporter.HAS_ENTITIES, "true");
    }
    boolean hadEnded = steps.haveAllFinished(LOADED);
    if (!hadEnded && earlier.isPresent() && mayHaveChangedSince(earlier.getAsLong())) {
      files.forEach("files compared with the branch", this::requireOnBranch);
    }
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

  private boolean mayHaveChangedSince(long stamp) {
    try {
      LogRequest later = LogRequest.newBuilder().setSince(stamp).build();
      return Retry.patiently(() -> branch.log(later).findAny().isPresent());
    } catch (ExpiredException outlastedTheLog) {
      return true;
    }
  }

  /** The branch may have been reset since the load. */
  private void requireOnBranch(Source source) {
    Set<String> ids = new HashSet<>();
    Consumer<String> add =
        id -> {
          if (ids.add(id) && ids.size() == IDS_PER_READ) {
            requireOnBranch(List.copyOf(ids));
            ids.clear();
          }
        };
    source
        .rows()
        .read(
            new LoneFile.Rows(
                (entity, _) -> add.accept(entity.id()),
                (link, _) -> List.of(link.source(), link.target()).forEach(add),
                _ -> {}));
    requireOnBranch(List.copyOf(ids));
  }

  private void requireOnBranch(List<String> ids) {
    if (!ids.isEmpty()
        && Workspace.readLatest(branch, reader -> reader.getMany(ids, false)).stream()
            .anyMatch(Optional::isEmpty)) {
      throw ledger.mustStartAnew("what the import has written to %s is gone".formatted(branch));
    }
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
