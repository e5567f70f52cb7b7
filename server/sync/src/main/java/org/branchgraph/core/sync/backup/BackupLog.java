package org.branchgraph.core.sync.backup;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.HexFormat;
import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.sync.BackupContents;

/** The source's record of what its last backups hold, by their stamps. */
public final class BackupLog {
  private static final CatalogTable<BackupContents> TABLE =
      new CatalogTable<>("backup", BackupContents.parser());
  private static final int BACKUPS_KEPT = 32;

  /** Each record lists all branches, and the next backup needs the room more. */
  private static final int BACKUPS_KEPT_MIN = 4;

  private BackupLog() {}

  /** Empty unless a recorded backup has the stamp, and the cluster still has all its commits. */
  public static BackupContents at(CatalogView catalog, long stamp) {
    BackupContents contents = catalog.get(TABLE, key(stamp));
    return contents == null || LostCommits.mayBeIn(catalog, stamp)
        ? BackupContents.getDefaultInstance()
        : withoutLaterSnapshots(catalog, contents, stamp);
  }

  /** Release 0.3.2 could put them into a backup, and no restore would build on them. */
  private static BackupContents withoutLaterSnapshots(
      CatalogView catalog, BackupContents contents, long stamp) {
    BackupContents.Builder sound = BackupContents.newBuilder();
    for (BackupContents.Chain chain : contents.getChainsList()) {
      if (chain.getStopsList().stream().allMatch(stop -> stop <= stamp)
          || (catalog.branch(chain.getBranch().getId()) instanceof Branch branch
              && branch.getMirror())) {
        sound.addChains(chain);
      }
    }
    return sound.build();
  }

  /** The backup that this one goes on from stays too, for others that may do the same. */
  public static void add(Catalog.Update update, long stamp, long since, BackupContents contents) {
    if (update.get(TABLE, key(stamp)) != null) {
      throw UNAVAILABLE.because("another backup has just taken the same stamp; try again");
    }
    List.copyOf(update.unguarded().keys(TABLE)).reversed().stream()
        .skip((update.isShortOfRoom() ? BACKUPS_KEPT_MIN : BACKUPS_KEPT) - 1)
        .filter(old -> !old.equals(key(since)))
        .forEach(old -> update.remove(TABLE, old));
    update.put(TABLE, key(stamp), contents);
  }

  private static String key(long stamp) {
    return HexFormat.of().toHexDigits(stamp);
  }
}
