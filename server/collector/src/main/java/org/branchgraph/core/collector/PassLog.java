package org.branchgraph.core.collector;

import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.api.Pass;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Gate;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/** The catalog's record of the last pass, and of the recent ones that removed anything. */
public final class PassLog {
  private static final int RECENT_MAX = 48;

  private static final CatalogTable<Pass> LAST = new CatalogTable<>("pass", Pass.parser());

  /** Keyed by the time at which the pass began. */
  private static final CatalogTable<Pass> RECENT = new CatalogTable<>("removals", Pass.parser());

  private static final long UPDATE_MILLIS = 2000;

  private final Lane lane;
  private final Catalog catalog;
  private final Gate saving = Gate.oneAtATime();
  private final NavigableMap<String, Pass> unsaved = new TreeMap<>();

  PassLog(Lane lane, Catalog catalog) {
    this.lane = lane;
    this.catalog = catalog;
  }

  @Nullable Pass last() {
    return lastIn(catalog.view());
  }

  public static @Nullable Pass lastIn(CatalogView catalog) {
    return catalog.get(LAST, "");
  }

  /** The newest first. */
  List<Pass> recent() {
    return List.copyOf(catalog.view().rows(RECENT, "").values()).reversed();
  }

  /** Takes a pass that has ended, or a running one, whose coordinator may not live to its end. */
  void note(Pass pass) {
    Pass saved = catalog.view().get(RECENT, key(pass));
    if (hasEnded(pass) || pass.getCollected() > (saved == null ? 0 : saved.getCollected())) {
      unsaved.put(key(pass), pass);
      if (unsaved.size() > RECENT_MAX) {
        unsaved.pollFirstEntry();
      }
    }
  }

  /** Writes what was noted. What fails stays for the next call. */
  void save() {
    saving.pass(
        () -> {
          for (Pass pass : List.copyOf(unsaved.values())) {
            catalog.change(lane.deadline(UPDATE_MILLIS), update -> put(update, pass));
            unsaved.remove(key(pass), pass);
          }
          return Done.DONE;
        });
  }

  private static void put(Catalog.Update update, Pass pass) {
    if (hasEnded(pass)) {
      update.put(LAST, "", pass);
    }
    if (pass.getCollected() > 0) {
      NavigableMap<String, Pass> rows = new TreeMap<>(update.rows(RECENT, ""));
      rows.put(key(pass), pass);
      update.put(RECENT, key(pass), pass);
      rows.descendingKeySet().stream().skip(RECENT_MAX).forEach(old -> update.remove(RECENT, old));
    }
  }

  private static boolean hasEnded(Pass pass) {
    return pass.getPhase() == Pass.Phase.DONE;
  }

  private static String key(Pass pass) {
    return String.format(Locale.ROOT, "%019d", pass.getStartedUnixMillis());
  }
}
