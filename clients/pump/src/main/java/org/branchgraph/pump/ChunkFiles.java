package org.branchgraph.pump;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.api.Run;
import org.branchgraph.api.SyncPlan;

/**
 * Chunks as files, named {@code WAVE-STAMP-BRANCH-ID.chunk}. A name only hints at a good order; a
 * file may be renamed. A chunk knows only its own run, so the names in an export end in {@code
 * -setTIME-ofRUNS}, which shows when all the files of a run are missing.
 */
public final class ChunkFiles {
  private static final String SUFFIX = ".chunk";
  private static final Pattern ORDER = Pattern.compile("(\\d{3})-(\\d{19})-.*");
  private static final Pattern SET = Pattern.compile(".*-(set\\d+-of(\\d{1,9}))\\.chunk");
  private static final int NAME_CHARACTERS_MAX = 60;

  private final Path folder;
  private final String ending;

  ChunkFiles(Path folder) {
    this.folder = folder;
    this.ending = SUFFIX;
  }

  /** For the files of one export. */
  ChunkFiles(Path folder, SyncPlan plan) {
    int runs = plan.getWavesList().stream().mapToInt(SyncPlan.Wave::getRunsCount).sum();
    this.folder = folder;
    this.ending = "-set" + plan.getBegunAt() + "-of" + runs + SUFFIX;
  }

  /** The file appears whole and durable, or not at all. */
  void write(int wave, Pump.Chunk chunk) {
    Run run = chunk.run();
    byte[] bytes = chunk.bytes().toByteArray();
    String branch = run.getName().replaceAll("[^A-Za-z0-9_.-]", "_");
    String name =
        String.format(
            Locale.ROOT,
            "%03d-%019d-%s-%s",
            wave,
            run.getStops(run.getStopsCount() - 1),
            branch.substring(0, Math.min(branch.length(), NAME_CHARACTERS_MAX)),
            UUID.nameUUIDFromBytes(bytes).toString().replace("-", ""));
    try {
      Path partial = Files.createTempFile(Files.createDirectories(folder), ".", ".partial");
      Files.write(partial, bytes, WRITE, SYNC);
      Files.move(partial, folder.resolve(name + ending), StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(folder, READ)) {
        directory.force(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The chunks in the files and folders, grouped so that bases tend to come first. */
  static List<List<StoredChunk>> inWaves(List<Path> paths, Function<Path, List<Path>> standIns) {
    try {
      Map<String, List<StoredChunk>> waves = new TreeMap<>();
      for (Path path : paths) {
        for (Path file : filesOf(path)) {
          Matcher order = ORDER.matcher(file.getFileName().toString());
          String wave = order.matches() ? order.group(1) + order.group(2) : "";
          for (Path standIn : standIns.apply(file)) {
            waves.computeIfAbsent(wave, unused -> new ArrayList<>()).add(StoredChunk.of(standIn));
          }
        }
      }
      return List.copyOf(waves.values());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Why the files may lack a whole branch of one of their sets. Empty if they lack none. */
  public static Optional<String> gapIn(List<Path> paths) throws IOException {
    SetMultimap<String, Run> found = HashMultimap.create();
    Map<String, Integer> expected = new TreeMap<>();
    for (Path path : paths) {
      for (Path file : filesOf(path)) {
        Matcher set = SET.matcher(file.getFileName().toString());
        if (!set.matches()) {
          return Optional.of(
              file
                  + " was renamed, or is not from a `sync --export` of release 0.5.0 or later, so nothing shows whether its set lacks a branch");
        }
        found.put(set.group(1), StoredChunk.of(file).run());
        expected.put(set.group(1), Integer.valueOf(set.group(2)));
      }
    }
    return expected.entrySet().stream()
        .filter(set -> found.get(set.getKey()).size() < set.getValue())
        .map(set -> "all the files of some branch are missing among *-" + set.getKey() + SUFFIX)
        .findFirst();
  }

  private static List<Path> filesOf(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> entries = Files.list(path)) {
      List<Path> files = entries.filter(f -> f.toString().endsWith(SUFFIX)).sorted().toList();
      // A backup of mirrors that have not moved is all manifest.
      if (files.isEmpty() && !Files.exists(path.resolve("manifest"))) {
        throw new IOException(path + " holds no " + SUFFIX + " files; check the path");
      }
      return files;
    }
  }
}
