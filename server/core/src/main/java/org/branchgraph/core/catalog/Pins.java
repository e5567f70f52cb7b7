package org.branchgraph.core.catalog;

import java.util.SortedMap;

/** Reads {@link Table#PINS}, the stamps that are kept readable beyond retention. */
public final class Pins {
  /** The owner of merge bases. */
  public static final String MERGE = "/merge/";

  /** The owner of tags. */
  public static final String TAG = "/tag/";

  private Pins() {}

  public static Pin of(int branch, long stamp) {
    return Pin.newBuilder().setBranch(branch).setStamp(stamp).build();
  }

  public static Pin tag(int branch, long stamp, String tagger) {
    return of(branch, stamp).toBuilder().setTagger(tagger).build();
  }

  /** The branch's pins, whoever owns them, by key. */
  public static SortedMap<String, Pin> on(CatalogView catalog, int branch) {
    return catalog.rows(Table.PINS, branch + "/");
  }

  public static boolean hold(CatalogView catalog, int branch, long stamp) {
    return on(catalog, branch).values().stream().anyMatch(pin -> pin.getStamp() == stamp);
  }

  /** Whether the key goes on in this way after its branch, whichever that is. */
  public static boolean isOwnedBy(String key, String owner) {
    return key.startsWith(owner, key.indexOf('/'));
  }
}
