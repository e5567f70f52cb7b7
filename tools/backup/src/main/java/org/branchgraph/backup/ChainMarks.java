package org.branchgraph.backup;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.backup.ObjectStore.Listed;

/**
 * What a repository records of a chain besides its indexes. Each fact is the name of an object, and
 * is never taken back while the chain is there.
 */
final class ChainMarks {
  private static final String PREFIX = "chains/";
  private static final String CLOSED = "closed";
  private static final String GENERATION = "generation-";
  private static final Pattern KEY =
      Pattern.compile(PREFIX + "(\\p{XDigit}+)/(?:" + CLOSED + "|" + GENERATION + "(\\d{1,9}))");

  private final Map<Listed, String> chainOf = new HashMap<>();
  private final Set<String> closed = new HashSet<>();
  private final Map<String, Integer> generations = new HashMap<>();

  ChainMarks(ObjectStore store) {
    for (Listed mark : store.list(PREFIX)) {
      Matcher key = KEY.matcher(mark.key());
      if (key.matches()) {
        chainOf.put(mark, key.group(1));
        if (key.group(2) == null) {
          closed.add(key.group(1));
        } else {
          generations.merge(key.group(1), Integer.parseInt(key.group(2)), Math::max);
        }
      }
    }
  }

  /** From now on no backup succeeds that goes on from this one, directly or not. */
  static void close(ObjectStore store, Backup full) {
    put(store, full, CLOSED);
  }

  boolean isClosed(Backup full) {
    return closed.contains(full.id());
  }

  static void setGeneration(ObjectStore store, Backup backup, int generation) {
    if (generation != 0) {
      put(store, backup, GENERATION + generation);
    }
  }

  /** How often the repository's stamps had gone back when the backup was made. */
  int generation(Backup backup) {
    return generations.getOrDefault(backup.id(), 0);
  }

  /** The marks of all but the backups with these ids. */
  List<Listed> apartFrom(Set<String> ids) {
    return List.copyOf(Maps.filterValues(chainOf, id -> !ids.contains(id)).keySet());
  }

  private static void put(ObjectStore store, Backup backup, String fact) {
    store.put(PREFIX + backup.id() + "/" + fact, new byte[1]);
  }
}
