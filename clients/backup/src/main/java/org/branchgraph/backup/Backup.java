package org.branchgraph.backup;

import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A finished backup. All of this is in the name of its index, so a listing reads no object.
 *
 * @param since the stamp of the backup that it goes on from; 0 for a full one
 * @param time a moment just after its stamp was drawn, by the clock of the command's machine
 * @param id names the folder of its chunks
 */
public record Backup(long stamp, long since, Instant time, long bytes, String id) {
  static final String INDEXES = "indexes/";
  static final String CHUNKS = "chunks/";

  private static final Pattern INDEX =
      Pattern.compile(INDEXES + "(\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\p{XDigit}+)\\.json\\.gz");

  static Optional<Backup> ofIndex(String key) {
    Matcher name = INDEX.matcher(key);
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new Backup(
            Long.parseLong(name.group(1)),
            Long.parseLong(name.group(2)),
            Instant.ofEpochMilli(Long.parseLong(name.group(3))),
            Long.parseLong(name.group(4)),
            name.group(5)));
  }

  public boolean isFull() {
    return since == 0;
  }

  String indexKey() {
    return INDEXES
        + "%s-%s-%s-%s-%s.json.gz".formatted(stamp, since, time.toEpochMilli(), bytes, id);
  }

  static boolean isChunkFolder(String prefix) {
    return prefix.matches(CHUNKS + "\\p{XDigit}{16}/");
  }

  static String chunksOf(String id) {
    return CHUNKS + id + "/";
  }
}
