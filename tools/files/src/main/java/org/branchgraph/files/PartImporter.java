package org.branchgraph.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.ImportOptions.Missing;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Inspector.Digest;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/**
 * Loads a share of the files into an empty branch, while other processes load the rest.
 *
 * <p>The parts go through the same steps, and wait for each other in the {@link Ledger} after each:
 *
 * <p>They check every row, that all files read their columns alike, and that all parts see the same
 * files. Then each sends its rows to one {@link BulkLoad}. Where that cannot be, as during an
 * upgrade or to skip links, they commit them:
 *
 * <ol>
 *   <li>Create the entities. All are kept, so the collector leaves them however long the rest
 *       takes.
 *   <li>Create the links, whose ends are all there by now.
 *   <li>Compare the branch's counts with the files', which shows a row that two files have.
 *   <li>Release the entities that are not to stay kept.
 * </ol>
 *
 * <p>A file gets a mark for each step, so a part that is started again repeats only the files that
 * it was in. It works on a few files at once, each on a thread.
 */
public final class PartImporter {
  private static final int FILES_AT_ONCE = 4;
  private static final String CHECKED = "check";
  private static final String HAS_ENTITIES = "has entities";
  private static final String COUNT_OF_LINKS = "count of links";
  private static final String RELEASES = "releases";
  private static final String DIGEST = "digest";
  private static final String SENT_ENTITIES = "entities sent";
  private static final String SENT_LINKS = "links sent";
  private static final String LOADED = "loaded";
  private static final String BY_COMMITS = "by commits";
  private static final String FILE_WITH_ROOT = "file with root";

  /** What the files of one part came to, with what earlier runs wrote. Root does not count. */
  public record Result(long entities, long links) {}

  /**
   * A file of this part.
   *
   * @param number among all the import's files
   * @param version its size and time, which also show a change that has been undone
   */
  private record Share(
      int number, InputFile file, Map<String, Object> version, Supplier<String> checksum) {
    Share(int number, InputFile file) {
      this(number, file, versionOf(file), Suppliers.memoize(file::checksum));
    }

    String checksumMark() {
      return CHECKED + "/file/" + number;
    }

    /** The final count cannot tell, since it compares the branch with the rows that were read. */
    void requireUnchanged() {
      if (!version.equals(versionOf(file)) || !checksum.get().equals(file.checksum())) {
        throw new BadFileException(
            file.path(), "it was written to during the import; run this part again");
      }
    }

    private static Map<String, Object> versionOf(InputFile file) {
      try {
        return Files.readAttributes(file.path(), "size,lastModifiedTime");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final Branch branch;
  private final Part part;
  private final Ledger ledger;
  private final List<Share> shares;
  private final EmptyGraph before;
  private final StoredKeys storedKeys;
  private final Progress progress;
  private final PartLoad rows;

  /** False if an earlier run has sent the rows, or the parts have turned to commits. */
  private final boolean spools;

  private final Map<Integer, LoneFile> surveyed = new ConcurrentHashMap<>();
  private final Map<String, String> agreed = new ConcurrentHashMap<>();

  private PartImporter(
      Branch branch,
      ImportOptions options,
      Part part,
      List<InputFile> files,
      Scratch scratch,
      Progress progress) {
    this.branch = branch;
    this.part = part;
    this.ledger = Ledger.open(branch);
    this.shares = sharesOf(part, files);
    this.before = new EmptyGraph(ledger.root());
    this.storedKeys = new StoredKeys(before, scratch);
    this.progress = progress;
    this.rows = new PartLoad(options, scratch);
    this.spools =
        ledger.get(mark(SENT_LINKS, part.number())).isEmpty() && ledger.get(BY_COMMITS).isEmpty();
  }

  /**
   * Runs one part, which ends only if all the others run too. It adds no links from root: {@link
   * ImportOptions#attach} only decides whether every entity stays kept.
   *
   * @param settings stands for the options that say how to read the files, which all parts share
   */
  public static Result run(
      Branch branch,
      ImportOptions options,
      String settings,
      Part part,
      Consumer<String> progressLines)
      throws IOException {
    refuseCorrections(options);
    Set<String> unseenColumns = Sets.newConcurrentHashSet(options.optionalColumns());
    List<InputFile> files = InputFile.all(options, unseenColumns);
    try (var scratch = new Scratch()) {
      var importer =
          new PartImporter(branch, options, part, files, scratch, new Progress(progressLines));
      importer.join(files, settings);
      importer.agreeOnExports(options);
      importer.check(files, options);
      if (importer.loadByFiles(options) instanceof Result result) {
        return result;
      }
      importer.refuseIfEndedAndChanged(options.attach ? COUNT_OF_LINKS : RELEASES);
      return importer.write(options);
    }
  }

  private static void refuseCorrections(ImportOptions options) {
    if (options.existing != Existing.ASK
        || options.removeLinks != null
        || options.adopt
        || options.retype) {
      throw new InvalidArgumentException(
          "a correction needs the whole table, so --part goes with none of --update, --replace, --replace-all, --add, --remove-links, --adopt and --retype");
    } else if (options.missing == Missing.CREATE) {
      throw new InvalidArgumentException(
          "--part does not go with --missing create; give every entity a row");
    }
  }

  /**
   * Files that follow each other stay together. Those of an export are in the order of the shards,
   * so dealt in turn they would send all parts to the same few shards at any time.
   */
  private static List<Share> sharesOf(Part part, List<InputFile> files) {
    List<Share> shares = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      int[] all =
          IntStream.range(0, files.size()).filter(i -> files.get(i).kind() == kind).toArray();
      for (int i = 0; i < all.length; i++) {
        if ((long) i * part.count() / all.length == part.number() - 1) {
          shares.add(new Share(all[i], files.get(all[i])));
        }
      }
    }
    return shares;
  }

  private void join(List<InputFile> files, String settings) {
    // Machines may have the folders in different places.
    List<String> names =
        files.stream()
            .map(file -> file.kind() + " " + file.partition() + file.path().getFileName())
            .toList();
    String job =
        "%s parts, %s files with the names %s, options %s"
            .formatted(part.count(), files.size(), hash(names.toString()), settings);
    String begun = ledger.propose("job", job);
    if (!begun.equals(job)) {
      throw mustStartAnew("this part has %s, but the import began with %s".formatted(job, begun));
    } else if (ledger.get(HAS_ENTITIES).isPresent() && Ledger.isEmpty(branch)) {
      throw mustStartAnew("what the import has written to %s is gone".formatted(branch));
    }
    if (shares.isEmpty()) {
      progress.note("no file is left for this part; cut the tables into more files");
    }
  }

  /** All exports name their files alike, and each part may read a copy of its own. */
  private void agreeOnExports(ImportOptions options) throws IOException {
    Set<String> exports = new TreeSet<>();
    for (Path path : Iterables.concat(options.entities, options.links)) {
      exports.addAll(ExportFolder.exportsAt(path));
    }
    String begun = ledger.propose("exports", exports.toString());
    if (!begun.equals(exports.toString())) {
      throw mustStartAnew(
          "this part reads the export %s, but the import began with the export %s; copy that here with its marks"
              .formatted(exports, begun));
    }
  }

  private InvalidArgumentException mustStartAnew(String cause) {
    return new InvalidArgumentException(
        "%s; to start anew on an empty branch, delete the branch %s"
            .formatted(cause, ledger.name()));
  }

  private void check(List<InputFile> files, ImportOptions options) {
    long own = Copies.identity(Lists.transform(shares, Share::file));
    forEach(shares, "files checked", this::checkFile);
    List<Long> identities = awaitStep(CHECKED, () -> own);
    List<Share> copies = new ArrayList<>();
    for (int number = 1; number <= part.count(); number++) {
      List<Share> theirs = sharesOf(new Part(number, part.count()), files);
      if (number != part.number()
          && !Copies.areTheVeryFiles(
              Lists.transform(theirs, Share::file), identities.get(number - 1))) {
        copies.addAll(theirs);
      }
    }
    forEach(copies, "copies of other parts' files compared", this::compareCopy);
    for (String column : options.optionalColumns()) {
      if (!Boolean.parseBoolean(ledger.propose(columnMark(column), "false"))) {
        throw mustStartAnew(RowRules.unseenColumn(column));
      }
    }
  }

  private void compareCopy(Share copy) {
    if (!ledger.require(copy.checksumMark()).equals(copy.checksum().get())) {
      throw mustStartAnew(
          copy.file().path()
              + " differs from the copy that another part has checked; give all parts the same files");
    }
  }

  private void checkFile(Share share) {
    InputFile file = share.file();
    String mark = share.checksumMark();
    String checksum = share.checksum().get();
    String checked = ledger.get(mark).orElse(null);
    LoneFile.Rows sink = spools ? sinkFor(share) : LoneFile.Rows.IGNORED;
    if (checked == null) {
      rowsOf(share).check(sink).forEach((question, answer) -> agree(file, question, answer));
      for (String column :
          Sets.difference(file.options().optionalColumns(), file.unseenColumns())) {
        agreed.computeIfAbsent(columnMark(column), name -> ledger.propose(name, "true"));
      }
      checked = ledger.propose(mark, checksum);
    } else if (spools) {
      rowsOf(share).read(sink);
    }
    if (!checked.equals(checksum)) {
      throw mustStartAnew(file.path() + " has changed since the import checked it");
    }
  }

  private LoneFile.Rows sinkFor(Share share) {
    return rows.sink(
        rowsOf(share), () -> ledger.propose(FILE_WITH_ROOT, Integer.toString(share.number())));
  }

  private void agree(InputFile file, String question, String answer) {
    String first =
        agreed.computeIfAbsent("assumed/" + hash(question), name -> ledger.propose(name, answer));
    if (!first.equals(answer)) {
      throw mustStartAnew(
          ("%s: %s reads as %s here, and as %s in another file; give its type, as"
                  + " in --rename flow=flow:double, or pass --text-column, or give a field by its name")
              .formatted(file.path(), question, quote(answer), quote(first)));
    }
  }

  /** Null if all parts are to commit their rows instead. */
  private @Nullable Result loadByFiles(ImportOptions options) {
    if (ledger.get(BY_COMMITS).isPresent()) {
      return null;
    } else if (spools) {
      // Before the load holds the branch. What has been spooled no longer depends on the files.
      shares.forEach(Share::requireUnchanged);
    }
    if (finishStep("lone ends", rows.loneEnds::sum) > 0) {
      return null;
    }
    var load = BulkLoads.into(branch, "import " + ledger.ref());
    LoadState state = load.begin(options.message);
    // An upgrade may end between the questions of two parts.
    long supported = state.getPhase() == Phase.UNSUPPORTED ? 0 : 1;
    if (ledger.once("supported", () -> supported) == 0) {
      state = state.getPhase() == Phase.OPEN ? load.undo() : state;
    } else if (state.getPhase() == Phase.UNSUPPORTED) {
      state = load.begin(options.message);
    }
    if (state.getPhase() == Phase.OPEN && spools) {
      state = PartLoad.send(load, rows.spool, progress);
    }
    long entities = ledger.once(mark(SENT_ENTITIES, part.number()), rows.spool::entities);
    long allLinks = finishStep(SENT_LINKS, rows.spool::links);
    if (state.getPhase() == Phase.OPEN) {
      state = load.commit(finishStep(SENT_ENTITIES, () -> entities), allLinks);
    }
    if (state.getPhase() != Phase.COMMITTED) {
      turnToCommits(state.getRefusal());
      return null;
    } else if (entities > 0) {
      ledger.propose(HAS_ENTITIES, "true");
    }
    finishLoad();
    return new Result(entities, Long.parseLong(ledger.require(mark(SENT_LINKS, part.number()))));
  }

  /** Only if no part has a row to blame. The others wait for one that has, until it skips it. */
  private void turnToCommits(LoadRefusal refusal) {
    if (refusal.getMiscounted()) {
      throw mustStartAnew(
          refusal.getMessage() + ". Some are listed twice, as parallel links without keys are");
    } else if (refusal.getMissingIdsCount() > 0
        || refusal.hasRepeatedLink()
        || !refusal.getRepeatedId().isEmpty()) {
      shares.forEach(share -> rows.blame(share.file(), rowsOf(share), refusal));
    }
    finishStep("no row to blame", () -> 0);
    ledger.propose(BY_COMMITS, "true");
    if (!refusal.getMessage().isEmpty()) {
      progress.note(
          "committing the rows, since they cannot be loaded by files: " + refusal.getMessage());
    }
  }

  private void finishLoad() {
    boolean hadEnded = marksOfAll(LOADED).stream().allMatch(each -> ledger.get(each).isPresent());
    String withRoot = ledger.propose(FILE_WITH_ROOT, "none");
    LongSupplier end =
        () -> {
          shares.stream()
              .filter(share -> withRoot.equals(Integer.toString(share.number())))
              .forEach(share -> PartLoad.commitRoot(branch, rowsOf(share)));
          return Retry.patiently(branch::latestStamp);
        };
    long ended = Collections.max(awaitStep(LOADED, end));
    if (hadEnded && !digestAt(ended).equals(digestAt(0))) {
      throw mustStartAnew("this import has ended, and %s has changed since".formatted(branch));
    }
    expireLedger();
  }

  private String digestAt(long stamp) {
    Inspector inspector = branch.database().inspector();
    return Iterables.getOnlyElement(inspector.digests(List.of(branch.ref()), stamp).values())
        .digest();
  }

  private Result write(ImportOptions options) {
    long entities = load("entities", Kind::hasEntities, FileLoader::createEntities);
    long allEntities = finishStep("entities", () -> entities);
    long links =
        load("links", Kind::hasLinks, (loader, rows) -> loader.createLinks(rows, progress));
    compareCounts(allEntities, finishStep("links", () -> links));
    if (!options.attach) {
      finishStep(RELEASES, () -> load(RELEASES, Kind::hasEntities, FileLoader::releaseEntities));
    }
    expireLedger();
    return new Result(entities, links);
  }

  private void expireLedger() {
    if (part.number() == 1) {
      try {
        ledger.expire();
      } catch (DeniedException e) {
        progress.note("another user began this import, and can delete the branch " + ledger.name());
      }
    }
  }

  private long load(
      String step, Predicate<Kind> concerns, ToLongBiFunction<FileLoader, LoneFile> work) {
    var count = new LongAdder();
    // A workspace that is made now sees all that the other parts wrote in the last step.
    try (Workspace workspace = Retry.patiently(() -> new Workspace(branch))) {
      forEach(
          shares.stream().filter(share -> concerns.test(share.file().kind())).toList(),
          "files' " + step + " written",
          share -> {
            var loader = new FileLoader(branch, workspace, share.file());
            long rows =
                ledger.once(
                    step + "/file/" + share.number(),
                    () -> {
                      share.requireUnchanged();
                      long written = work.applyAsLong(loader, rowsOf(share));
                      share.requireUnchanged();
                      return written;
                    });
            if (rows > 0) {
              agreed.computeIfAbsent(HAS_ENTITIES, name -> ledger.propose(name, "true"));
            }
            count.add(rows);
          });
    }
    return count.sum();
  }

  /** Waits until all parts have finished the step, and returns the sum of their counts. */
  private long finishStep(String step, LongSupplier work) {
    return awaitStep(step, work).stream().mapToLong(Long::longValue).sum();
  }

  private List<Long> awaitStep(String step, LongSupplier work) {
    ledger.once(mark(step, part.number()), work);
    return ledger.await(
        marksOfAll(step),
        index ->
            progress.note(
                "waiting for part %s (%s)".formatted(new Part(index + 1, part.count()), step)));
  }

  private List<String> marksOfAll(String step) {
    return IntStream.rangeClosed(1, part.count()).mapToObj(each -> mark(step, each)).toList();
  }

  private static String mark(String step, int part) {
    return step + "/part/" + part;
  }

  /** A run after the end writes nothing, so it may report success only if the rows are there. */
  private void refuseIfEndedAndChanged(String lastStep) {
    if (marksOfAll(lastStep).stream().allMatch(each -> ledger.get(each).isPresent())) {
      long now = Retry.patiently(this::digestOfOwnRange).digest().hashCode();
      if (ledger.once(mark(DIGEST, part.number()), () -> now) != now) {
        throw mustStartAnew("this import has ended, and %s has changed since".formatted(branch));
      }
    }
  }

  /** Each part counts one range of the branch. */
  private void compareCounts(long entities, long links) {
    Supplier<Digest> own = Suppliers.memoize(() -> Retry.patiently(this::digestOfOwnRange));
    long storedEntities = finishStep("count of entities", () -> own.get().entities()) - 1;
    ledger.once(mark(DIGEST, part.number()), () -> own.get().digest().hashCode());
    long storedLinks = finishStep(COUNT_OF_LINKS, () -> own.get().links());
    if (storedEntities != entities || storedLinks != links) {
      throw mustStartAnew(
          ("the files list %s entities and %s links, but %s got %s and %s. Either some are listed"
                  + " twice, as parallel links without keys are, or something else wrote to it")
              .formatted(entities, links, branch, storedEntities, storedLinks));
    }
  }

  private Digest digestOfOwnRange() {
    return branch
        .database()
        .inspector()
        .digestOfPart(branch.ref(), part.number() - 1, part.count());
  }

  private void forEach(List<Share> some, String what, Consumer<Share> work) {
    progress.begin(what, some.size());
    Workers.threads(FILES_AT_ONCE).forEach(some, work.andThen(_ -> progress.add(1)));
  }

  /** Not by computeIfAbsent, which would hold up other files for the length of a survey. */
  private LoneFile rowsOf(Share share) {
    LoneFile rows = surveyed.get(share.number());
    if (rows == null) {
      rows = new LoneFile(share.file(), before, storedKeys, progress);
      surveyed.put(share.number(), rows);
    }
    return rows;
  }

  private static String columnMark(String column) {
    return "column/" + hash(column);
  }

  private static String hash(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString();
  }
}
