package org.branchgraph.backup;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.backup.ObjectStore.Listed;

/**
 * What a repository records of its backups besides their indexes. Each fact is the name of an
 * object.
 */
final class ChainMarks {
  /** What can hold of a backup. */
  enum Fact {
    /** Of a full one, and for good: no backup succeeds that goes on from it, directly or not. */
    CLOSED,
    /** Its index has never been stored. */
    UNLISTED,
    /** Its command has not reported success. */
    PENDING,
    /** Its cluster was still running after a relative had taken its place here. */
    CLAIMED,
    /** It was made with {@code --take-over}, which overrules the claims of all earlier ones. */
    CHOSEN
  }

  private static final String PREFIX = "chains/";
  private static final String GENERATION = "generation-";
  private static final Pattern KEY =
      Pattern.compile(PREFIX + "(\\p{XDigit}+)/(?:[a-z]+|" + GENERATION + "(\\d{1,9}))");

  private final Map<Listed, String> chainOf = new HashMap<>();
  private final Map<String, Instant> written = new HashMap<>();
  private final Map<String, Integer> generations = new HashMap<>();

  ChainMarks(ObjectStore store) {
    for (Listed mark : store.list(PREFIX)) {
      Matcher key = KEY.matcher(mark.key());
      if (key.matches()) {
        chainOf.put(mark, key.group(1));
        written.put(mark.key(), mark.written());
        if (key.group(2) != null) {
          generations.merge(key.group(1), Integer.parseInt(key.group(2)), Math::max);
        }
      }
    }
  }

  static void set(ObjectStore store, Backup backup, Fact fact) {
    store.put(key(backup.id(), fact), new byte[1]);
  }

  static void clear(ObjectStore store, Backup backup, Fact fact) {
    store.delete(key(backup.id(), fact));
  }

  Set<String> idsWith(Fact fact) {
    return Sets.filter(Set.copyOf(chainOf.values()), id -> written.containsKey(key(id, fact)));
  }

  boolean has(Backup backup, Fact fact) {
    return written.containsKey(key(backup.id(), fact));
  }

  boolean wasSetAfter(Backup backup, Fact fact, Instant time) {
    return written.getOrDefault(key(backup.id(), fact), Instant.MIN).isAfter(time);
  }

  static void setGeneration(ObjectStore store, Backup backup, int generation) {
    if (generation != 0) {
      store.put(folderOf(backup.id()) + GENERATION + generation, new byte[1]);
    }
  }

  /** How often the repository's stamps had gone back when the backup was made. */
  int generation(Backup backup) {
    return generations.getOrDefault(backup.id(), 0);
  }

  /** The marks of all but the backups with these ids. A pending one's index may still arrive. */
  List<Listed> apartFrom(Set<String> ids) {
    return chainOf.entrySet().stream()
        .filter(mark -> !ids.contains(mark.getValue()))
        .filter(mark -> !written.containsKey(key(mark.getValue(), Fact.PENDING)))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String key(String id, Fact fact) {
    return folderOf(id) + Ascii.toLowerCase(fact.name());
  }

  private static String folderOf(String id) {
    return PREFIX + id + "/";
  }
}
