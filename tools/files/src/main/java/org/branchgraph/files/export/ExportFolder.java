package org.branchgraph.files.export;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.Part;
import org.branchgraph.files.read.Partition;
import org.jspecify.annotations.Nullable;

/**
 * Where one part of an export puts its files.
 *
 * <pre>
 * entities/0007/part-00.jsonl ... part-63.jsonl    the pieces of part 7
 * links/0007/part-00.jsonl ...
 * marks/JOB/0007/00 ...                            a piece is on disk, with these counts and sizes
 * marks/JOB/0007.done                              all of them are
 * marks/JOB/columns/0 ...                          for Parquet, see {@link ExportSurvey}
 * </pre>
 *
 * <p>No two parts write one file differently, so they may share the folder, or have their folders
 * copied together later. JOB names the snapshot and the number of parts, so a mix of two exports
 * shows either way.
 */
public final class ExportFolder {
  public static final int PIECES = 64;

  private static final String ENTITIES = "entities";
  private static final String LINKS = "links";
  private static final String MARKS = "marks";
  private static final Pattern PART = Pattern.compile("(?!0000)\\d{4}");
  private static final Pattern JOB =
      Pattern.compile("\\d{1,4}-parts-of-branch-\\d+-at-\\d+(\\.parquet)?");

  private final Path dir;
  private final Path job;
  private final String part;
  private final Exporter.Format format;

  /** Makes the part's folders, unless another export has been there. */
  public ExportFolder(Path dir, int branch, long stamp, Part part, Exporter.Format format)
      throws IOException {
    this.format = format;
    this.dir = dir;
    this.job =
        dir.resolve(
            MARKS,
            part.count()
                + "-parts-of-branch-"
                + branch
                + "-at-"
                + stamp
                + (format == Exporter.Format.JSONL ? "" : format.extension));
    this.part = name(part.number());
    refuseOtherJobs();
    refuseUnmarkedRows();
    Files.createDirectories(job.resolve(this.part));
    // The part's rows must not outlast this folder in a power cut, or it could not resume.
    sync(job);
    sync(dir.resolve(MARKS));
    refuseOtherJobs(); // Two may have begun at once.
    for (String kind : List.of(ENTITIES, LINKS)) {
      Files.createDirectories(dir.resolve(kind, this.part));
      sync(dir.resolve(kind));
    }
    sync(dir);
  }

  /** Refuses an export's entities or links, or one part of them, unless they are as written. */
  public static void requireWhole(Path folder) throws IOException {
    for (Path name : names(folder)) {
      Path above = name.resolveSibling("");
      for (Path job : jobsOf(name)) {
        requireOnly(job, name);
      }
      if (partOf(name) instanceof Integer part) {
        for (Path job : jobsOf(above)) {
          requirePart(job, above, part);
        }
      }
    }
  }

  /** The names of the exports whose entities or links the path leads to. They tell the snapshot. */
  public static Set<String> exportsAt(Path path) throws IOException {
    Set<String> exports = new TreeSet<>();
    for (Path folder : Files.isDirectory(path) ? Partition.folders(path) : List.<Path>of()) {
      for (Path name : names(folder)) {
        jobsOf(name).forEach(job -> exports.add(String.valueOf(job.getFileName())));
      }
    }
    return exports;
  }

  /** The marks may lie beside the folder itself, or beside any symbolic link on the way to it. */
  private static List<Path> names(Path folder) throws IOException {
    List<Path> names = new ArrayList<>(List.of(folder.toRealPath()));
    for (Path link = folder.toAbsolutePath().normalize();
        Files.isSymbolicLink(link);
        link = link.resolveSibling(Files.readSymbolicLink(link))) {
      names.add(link);
    }
    return names;
  }

  private static List<Path> jobsOf(Path rows) throws IOException {
    Path dir = rows.resolveSibling("");
    List<Path> jobs = rows.endsWith(ENTITIES) || rows.endsWith(LINKS) ? jobs(dir) : List.of();
    if (jobs.size() > 1) {
      throw new BadFileException(dir, "it holds the parts of several exports; export again");
    }
    return jobs;
  }

  private static void requireOnly(Path job, Path rows) throws IOException {
    for (int part = 1; part <= partCount(job); part++) {
      requirePart(job, rows, part);
    }
    for (Path entry : Partition.visibleIn(rows)) {
      if (!(partOf(entry) instanceof Integer part && part <= partCount(job))) {
        throw new BadFileException(
            entry,
            "it is no part of the export %s, and may hold an earlier one's rows; move it away"
                .formatted(job.getFileName()));
      }
    }
  }

  private static void requirePart(Path job, Path rows, int part) throws IOException {
    if (!(ExportMark.in(job.resolve(name(part) + ".done")) instanceof ExportMark mark
        && holds(
            rows.resolve(name(part)),
            rows.endsWith(LINKS) ? mark.linkBytes() : mark.entityBytes()))) {
      throw new BadFileException(
          rows.resolveSibling(""),
          ("part %s/%s of this export is not there as it was written; run it again, or copy its files here."
                  + " If you have changed them on purpose, delete the folder marks")
              .formatted(part, partCount(job)));
    }
  }

  private static int partCount(Path job) {
    String name = String.valueOf(job.getFileName());
    return Integer.parseInt(name.substring(0, name.indexOf('-')));
  }

  private static @Nullable Integer partOf(Path folder) {
    String name = String.valueOf(folder.getFileName());
    return PART.matcher(name).matches() ? Integer.valueOf(name) : null;
  }

  /** An interrupted copy leaves a file that is empty or cut short, and may still parse. */
  private static boolean holds(Path pieces, long bytes) throws IOException {
    List<Path> files = Files.isDirectory(pieces) ? Partition.parts(pieces) : List.of();
    return files.size() == PIECES
        && files.stream().mapToLong(file -> file.toFile().length()).sum() == bytes;
  }

  public Path entities(int piece) {
    return piece(ENTITIES, piece);
  }

  public Path links(int piece) {
    return piece(LINKS, piece);
  }

  Path pieceMark(int piece) {
    return job.resolve(part, String.format(Locale.ROOT, "%02d", piece));
  }

  Path survey() {
    return job.resolve("columns");
  }

  public Path doneMark() {
    return job.resolve(part + ".done");
  }

  /** Makes the pieces' names durable, so that no mark outlasts them in a power cut. */
  void syncPieces() throws IOException {
    sync(dir.resolve(ENTITIES, part));
    sync(dir.resolve(LINKS, part));
  }

  private Path piece(String kind, int piece) {
    return dir.resolve(
        kind, part, String.format(Locale.ROOT, "part-%02d%s", piece, format.extension));
  }

  private void refuseOtherJobs() throws IOException {
    for (Path other : jobs(dir)) {
      if (!other.equals(job)) {
        throw new BadFileException(
            dir,
            ("it holds another export (%s); give all parts the same branch, tag, format and number of"
                    + " parts, or choose another folder")
                .formatted(other.getFileName()));
      }
    }
  }

  /** A part makes its folder of marks before those of its rows. */
  private void refuseUnmarkedRows() throws IOException {
    for (Path rows : List.of(dir.resolve(ENTITIES), dir.resolve(LINKS))) {
      for (Path entry : Files.isDirectory(rows) ? Partition.visibleIn(rows) : List.<Path>of()) {
        if (!Files.isDirectory(job.resolve(String.valueOf(entry.getFileName())))) {
          throw new BadFileException(
              entry,
              "no mark shows that this export wrote it, and an import would load it too; move it away, or choose another folder");
        }
      }
    }
  }

  private static List<Path> jobs(Path dir) throws IOException {
    return Files.isDirectory(dir.resolve(MARKS))
        ? MoreFiles.listFiles(dir.resolve(MARKS)).stream()
            .filter(each -> JOB.matcher(String.valueOf(each.getFileName())).matches())
            .toList()
        : List.of();
  }

  private static String name(int part) {
    return String.format(Locale.ROOT, "%04d", part);
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }
}
