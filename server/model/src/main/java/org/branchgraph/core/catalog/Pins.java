package org.branchgraph.core.catalog;

import java.util.List;
import java.util.SortedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@link CatalogTable#PINS}, the stamps that are kept readable beyond retention. */
public final class Pins {
  /** The owner of merge bases. */
  public static final String MERGE = "/merge/";

  /** The owner of tags. */
  public static final String TAG = "/tag/";

  /** The key, after its branch, of the stamp up to which a revival has left that whole. */
  static final String REVIVAL = "/revival/kept";

  /** The owner of what is kept for partners, exports and backups. */
  public static final String SYNC = "/sync/";

  /** The stamps of deleted tags, which stay readable for the transactions that are open at them. */
  public static final CatalogTable<Pin> LINGERING =
      new CatalogTable<>("lingering-pin", Pin.parser());

  /**
   * Released pins of snapshots that a partner still has, under their old keys. They keep nothing
   * readable, but only the remains that a merge from such a base needs.
   */
  public static final CatalogTable<Pin> ABROAD = new CatalogTable<>("abroad-pin", Pin.parser());

  /**
   * By branch, the last stamp that was sent to a partner which has been forgotten since. That
   * partner may still have it, and be synced again. These keep nothing readable either.
   */
  public static final CatalogTable<Pin> FORGOTTEN =
      new CatalogTable<>("forgotten-pin", Pin.parser());

  /** A branch, a partner's id, a kind and a stamp. */
  private static final Pattern SYNC_KEY =
      Pattern.compile("\\d+" + SYNC + "(.+)/\\w+/\\w+", Pattern.DOTALL);

  private Pins() {}

  public static Pin of(int branch, long stamp) {
    return Pin.newBuilder().setBranch(branch).setStamp(stamp).build();
  }

  public static Pin tag(int branch, long stamp, String tagger) {
    return of(branch, stamp).toBuilder().setTagger(tagger).build();
  }

  /** The branch's pins, whoever owns them, by key. */
  public static SortedMap<String, Pin> on(CatalogView catalog, int branch) {
    return catalog.rows(CatalogTable.PINS, branch + "/");
  }

  public static boolean hold(CatalogView catalog, int branch, long stamp) {
    return on(catalog, branch).values().stream().anyMatch(pin -> pin.getStamp() == stamp);
  }

  /** By key. */
  public static SortedMap<String, Pin> tags(CatalogView catalog, int branch) {
    return catalog.rows(CatalogTable.PINS, branch + TAG);
  }

  /** One stamp for each pin that users know of: the tags, and what a revival has kept. */
  public static List<Long> named(CatalogView catalog, int branch) {
    return Stream.concat(
            tags(catalog, branch).values().stream(),
            Stream.ofNullable(catalog.get(CatalogTable.PINS, branch + REVIVAL)))
        .map(Pin::getStamp)
        .toList();
  }

  /** See {@link #FORGOTTEN}; 0 if no such partner had the branch. */
  public static long forgottenUntil(CatalogView catalog, int branch) {
    Pin last = catalog.get(FORGOTTEN, Integer.toString(branch));
    return last == null ? 0 : last.getStamp();
  }

  /** The time tells it from an earlier deletion, whose transactions may end sooner. */
  public static void letLinger(Catalog.Update update, Pin pin, long now) {
    update.put(LINGERING, prefix(pin.getBranch(), pin.getStamp()) + now, pin);
  }

  /** When the tag was deleted that lingers under this key. */
  public static long lingersSince(String key) {
    return Long.parseLong(key.substring(key.lastIndexOf('/') + 1));
  }

  public static boolean linger(CatalogView catalog, int branch, long stamp) {
    return !catalog.rows(LINGERING, prefix(branch, stamp)).isEmpty();
  }

  /** Whether a transaction may be open at a deleted tag of the branch. A purge heeds none. */
  public static boolean lingerOn(CatalogView catalog, Branch branch) {
    return !Purges.covers(branch) && !catalog.rows(LINGERING, branch.getId() + "/").isEmpty();
  }

  private static String prefix(int branch, long stamp) {
    return branch + "/" + stamp + "/";
  }

  /** Whether this is the key of a pin of a snapshot that a partner may have. */
  public static boolean isForPartner(String key) {
    return isOwnedBy(key, SYNC)
        && !isOwnedBy(key, SYNC + "files/backup/")
        && !isOwnedBy(key, SYNC + "files/stop/");
  }

  /** The id of the partner for which the pin with this key is kept; null if it is no sync's. */
  public static @Nullable String partnerOf(String key) {
    Matcher sync = SYNC_KEY.matcher(key);
    return sync.matches() ? sync.group(1) : null;
  }

  /** Whether the key goes on in this way after its branch, whichever that is. */
  public static boolean isOwnedBy(String key, String owner) {
    return key.startsWith(owner, key.indexOf('/'));
  }
}
