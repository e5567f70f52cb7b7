package org.branchgraph.files;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Where one part of an export puts its files.
 *
 * <pre>
 * entities/0007/part-00.jsonl ... part-63.jsonl    the pieces of part 7
 * links/0007/part-00.jsonl ...
 * marks/JOB/0007/00 ...                            a piece is on disk, with these counts and sizes
 * marks/JOB/0007.done                              all of them are
 * </pre>
 *
 * <p>No two parts write one file, so they may share the folder, or have their folders copied
 * together later. JOB names the snapshot and the number of parts, so a mix of two exports shows
 * either way.
 */
final class ExportFolder {
  static final int PIECES = 64;

  private static final String ENTITIES = "entities";
  private static final String LINKS = "links";
  private static final String MARKS = "marks";
  private static final Pattern JOB = Pattern.compile("\\d{1,4}-parts-of-branch-\\d+-at-\\d+");

  private final Path dir;
  private final Path job;
  private final String part;

  /** Makes the part's folders, unless another export has been there. */
  ExportFolder(Path dir, int branch, long stamp, Part part) throws IOException {
    this.dir = dir;
    this.job = dir.resolve(MARKS, part.count() + "-parts-of-branch-" + branch + "-at-" + stamp);
    this.part = name(part.number());
    refuseOtherJobs();
    Files.createDirectories(job.resolve(this.part));
    refuseOtherJobs(); // Two may have begun at once.
    for (String kind : List.of(ENTITIES, LINKS)) {
      Files.createDirectories(dir.resolve(kind, this.part));
      sync(dir.resolve(kind));
    }
    sync(dir);
  }

  /** Refuses the entities or links of an export that lacks a part. Any other path passes. */
  static void requireWhole(Path path) throws IOException {
    Path folder = path.toAbsolutePath().normalize();
    Path dir = folder.getParent();
    if (dir == null || exportsAt(path).isEmpty()) {
      return;
    }
    List<Path> jobs = jobs(dir);
    if (jobs.size() > 1) {
      throw new BadFileException(dir, "it holds the parts of several exports; export again");
    }
    for (Path job : jobs) {
      String name = String.valueOf(job.getFileName());
      int parts = Integer.parseInt(name.substring(0, name.indexOf('-')));
      for (int part = 1; part <= parts; part++) {
        Path pieces = folder.resolve(name(part));
        if (!(ExportMark.in(job.resolve(name(part) + ".done")) instanceof ExportMark mark
            && holds(pieces, folder.endsWith(LINKS) ? mark.linkBytes() : mark.entityBytes()))) {
          throw new BadFileException(
              dir,
              ("part %s of this export is not there as it was written; run it again, or copy its files here."
                      + " If you have changed them on purpose, delete the folder marks")
                  .formatted(new Part(part, parts)));
        }
      }
    }
  }

  /** The names of the exports whose entities or links the path is. They tell the snapshot. */
  static List<String> exportsAt(Path path) throws IOException {
    Path folder = path.toAbsolutePath().normalize();
    return folder.endsWith(ENTITIES) || folder.endsWith(LINKS)
        ? Lists.transform(jobs(folder.resolveSibling("")), job -> String.valueOf(job.getFileName()))
        : List.of();
  }

  /** An interrupted copy leaves a file that is empty or cut short, and may still parse. */
  private static boolean holds(Path pieces, long bytes) throws IOException {
    List<Path> files = Files.isDirectory(pieces) ? Partition.parts(pieces) : List.of();
    return files.size() == PIECES
        && files.stream().mapToLong(file -> file.toFile().length()).sum() == bytes;
  }

  Path entities(int piece) {
    return piece(ENTITIES, piece);
  }

  Path links(int piece) {
    return piece(LINKS, piece);
  }

  Path pieceMark(int piece) {
    return job.resolve(part, String.format(Locale.ROOT, "%02d", piece));
  }

  Path doneMark() {
    return job.resolve(part + ".done");
  }

  /** Makes the pieces' names durable, so that no mark outlasts them in a power cut. */
  void syncPieces() throws IOException {
    sync(dir.resolve(ENTITIES, part));
    sync(dir.resolve(LINKS, part));
  }

  private Path piece(String kind, int piece) {
    return dir.resolve(kind, part, String.format(Locale.ROOT, "part-%02d.jsonl", piece));
  }

  private void refuseOtherJobs() throws IOException {
    for (Path other : jobs(dir)) {
      if (!other.equals(job)) {
        throw new BadFileException(
            dir,
            ("it holds another export (%s); give all parts the same branch, tag and number of"
                    + " parts, or choose another folder")
                .formatted(other.getFileName()));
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
