package org.branchgraph.files.parts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.files.values.BadValue.quote;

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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.client.Branch;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.ImportOptions.Missing;
import org.branchgraph.files.Part;
import org.branchgraph.files.Progress;
import org.branchgraph.files.Retry;
import org.branchgraph.files.Workspace;
import org.branchgraph.files.export.ExportFolder;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.read.Kind;
import org.branchgraph.files.rows.RowRules;
import org.branchgraph.files.rows.StoredKeys;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.pump.Inspector.Digest;
import org.branchgraph.pump.Workers;

/**
 * Loads a share of the files into an empty branch, while other processes load the rest.
 *
 * <p>The parts go through the same steps, and wait for each other in the {@link Ledger} after each.
 * They check every row, that all files read their columns alike, and that all parts see the same
 * files. Then each sends its rows to one load ({@link PartLoad}). Where that cannot be, as during
 * an upgrade or to skip links, they commit them:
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
  static final String HAS_ENTITIES = "has entities";
  private static final String COUNT_OF_LINKS = "count of links";
  private static final String RELEASES = "releases";
  private static final String DIGEST = "digest";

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
  private final String message;
  private final Part part;
  private final Ledger ledger;
  private final List<Share> shares;
  private final EmptyGraph before;
  private final StoredKeys storedKeys;
  private final Progress progress;
  private final PartLoad load;
  private final PartSteps steps;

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
    this.message = options.message;
    this.part = part;
    this.ledger = Ledger.open(branch);
    this.shares = sharesOf(part, files);
    this.before = new EmptyGraph(ledger.root());
    this.storedKeys = new StoredKeys(before, scratch);
    this.progress = progress;
    this.steps = new PartSteps(ledger, part, progress);
    this.load = new PartLoad(branch, options, steps, scratch);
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
      if (importer.load.takesRows()) {
        // Before a load holds the branch. From here on, it no longer depends on the files.
        importer.shares.forEach(Share::requireUnchanged);
      }
      Result result = importer.load.run(importer::forEachSource);
      if (result == null) {
        importer.refuseIfEndedAndChanged(options.attach ? COUNT_OF_LINKS : RELEASES);
        result = importer.write(options);
      }
      importer.expireLedger();
      return result;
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
      throw ledger.mustStartAnew(
          "this part has %s, but the import began with %s".formatted(job, begun));
    } else if (ledger.get(HAS_ENTITIES).isPresent() && Ledger.isEmpty(branch)) {
      throw ledger.mustStartAnew("what the import has written to %s is gone".formatted(branch));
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
      throw ledger.mustStartAnew(
          "this part reads the export %s, but the import began with the export %s; copy that here with its marks"
              .formatted(exports, begun));
    }
  }

  private void check(List<InputFile> files, ImportOptions options) {
    long own = Copies.identity(Lists.transform(shares, Share::file));
    forEach(shares, "files checked", this::checkFile);
    List<Long> identities = steps.await(CHECKED, () -> own);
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
        throw ledger.mustStartAnew(RowRules.unseenColumn(column));
      }
    }
  }

  private void compareCopy(Share copy) {
    if (!ledger.require(copy.checksumMark()).equals(copy.checksum().get())) {
      throw ledger.mustStartAnew(
          copy.file().path()
              + " differs from the copy that another part has checked; give all parts the same files");
    }
  }

  private void checkFile(Share share) {
    InputFile file = share.file();
    String mark = share.checksumMark();
    String checksum = share.checksum().get();
    String checked = ledger.get(mark).orElse(null);
    LoneFile.Rows sink = load.takesRows() ? load.sink(sourceOf(share)) : LoneFile.Rows.IGNORED;
    if (checked == null) {
      rowsOf(share).check(sink).forEach((question, answer) -> agree(file, question, answer));
      for (String column :
          Sets.difference(file.options().optionalColumns(), file.unseenColumns())) {
        agreed.computeIfAbsent(columnMark(column), name -> ledger.propose(name, "true"));
      }
      checked = ledger.propose(mark, checksum);
    } else if (load.takesRows()) {
      rowsOf(share).read(sink);
    }
    if (!checked.equals(checksum)) {
      throw ledger.mustStartAnew(file.path() + " has changed since the import checked it");
    }
  }

  private PartLoad.Source sourceOf(Share share) {
    return new PartLoad.Source(share.number(), share.file(), rowsOf(share));
  }

  private void agree(InputFile file, String question, String answer) {
    String first =
        agreed.computeIfAbsent("assumed/" + hash(question), name -> ledger.propose(name, answer));
    if (!first.equals(answer)) {
      throw ledger.mustStartAnew(
          ("%s: %s reads as %s here, and as %s in another file; give its type, as"
                  + " in --rename flow=flow:double, or pass --text-column, or give a field by its name")
              .formatted(file.path(), question, quote(answer), quote(first)));
    }
  }

  /** Hands over each file, and makes sure that it was as it had been checked. */
  private void forEachSource(String what, Consumer<PartLoad.Source> work) {
    forEach(
        shares,
        what,
        share -> {
          work.accept(sourceOf(share));
          share.requireUnchanged();
        });
  }

  private Result write(ImportOptions options) {
    long entities = commit("entities", Kind::hasEntities, FileLoader::createEntities);
    long allEntities = steps.finish("entities", () -> entities);
    long links =
        commit("links", Kind::hasLinks, (loader, rows) -> loader.createLinks(rows, progress));
    compareCounts(allEntities, steps.finish("links", () -> links));
    if (!options.attach) {
      steps.finish(
          RELEASES, () -> commit(RELEASES, Kind::hasEntities, FileLoader::releaseEntities));
    }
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

  private long commit(
      String step, Predicate<Kind> concerns, ToLongBiFunction<FileLoader, LoneFile> work) {
    var count = new LongAdder();
    // A workspace that is made now sees all that the other parts wrote in the last step.
    try (Workspace workspace = new Workspace(marked())) {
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

  /** The nodes let only an import make a file or store in several commits. */
  private Branch marked() {
    String began = ledger.propose("began", Long.toString(Retry.patiently(branch::latestStamp)));
    return branch.withMessage(ImportMarks.marked(message, Long.parseLong(began)));
  }

  /** A run after the end writes nothing, so it may report success only if the rows are there. */
  private void refuseIfEndedAndChanged(String lastStep) {
    if (steps.haveAllFinished(lastStep)) {
      long now = Retry.patiently(this::digestOfOwnRange).digest().hashCode();
      if (steps.once(DIGEST, () -> now) != now) {
        throw ledger.mustStartAnew(
            "this import has ended, and %s has changed since".formatted(branch));
      }
    }
  }

  /** Each part counts one range of the branch. */
  private void compareCounts(long entities, long links) {
    Supplier<Digest> own = Suppliers.memoize(() -> Retry.patiently(this::digestOfOwnRange));
    long storedEntities = steps.finish("count of entities", () -> own.get().entities()) - 1;
    steps.once(DIGEST, () -> own.get().digest().hashCode());
    long storedLinks = steps.finish(COUNT_OF_LINKS, () -> own.get().links());
    if (storedEntities != entities || storedLinks != links) {
      throw ledger.mustStartAnew(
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

  static String hash(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString();
  }
}
