package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.Set;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * What a catalog takes of each node's heap, in bytes. The rows of all tables count toward one
 * limit. Users stop well below it, so that what they have stored can still be backed up and synced.
 *
 * @param stored by all rows, apart from receipts, whose number is bounded
 * @param ofTransfers the part of that which syncs and backups have added
 * @param reserved what backups may come to need for these branches and labels
 * @param inManifest of labels, rules and tags, as a backup's manifest has them
 * @param ancestry tells which branches without a name are in backups too
 */
record CatalogRoom(
    long stored, long ofTransfers, long reserved, long inManifest, NeededAncestors ancestry) {
  static final CatalogRoom EMPTY = new CatalogRoom(0, 0, 0, 0, NeededAncestors.EMPTY);

  /** For whom an update adds to the catalog. Later ones are refused sooner. */
  enum Claimant {
    /** Deletions, recovery and the cluster's own work, which are never refused. */
    UPKEEP,
    /** Syncs, backups, merges and tokens, which must work when users have filled their share. */
    TRANSFER,
    /** A transfer that adds a mirror, which will need room for its own backups. */
    NEW_LAYER,
    USER
  }

  /** A member of the catalog's group holds each row twice, in maps with a hash of each. */
  private static final int BYTES_PER_ROW = 400;

  private static final int COPIES = 2;

  /**
   * The pins of the last backups, of one that is under way and of some that failed, and their logs.
   */
  private static final int RESERVE_PER_NAME = 6000;

  /**
   * A restore sends the manifest in one message of at most 96 MiB, which also lists the branches.
   */
  private static final long MANIFEST_BYTES_MAX = 64 << 20;

  private static final Set<String> OF_TRANSFERS =
      Set.of("backup", "sent", "sweeps-recorded", "delivery", "chunk", "copy", "copyof");

  /** Their rows grow tenfold when they are parsed, and are seldom read. */
  private static final Set<String> KEPT_AS_BYTES = Set.of("labels", "backup");

  static boolean keepsParsed(CatalogTable<?> table) {
    return !KEPT_AS_BYTES.contains(table.name());
  }

  /** After one row has changed. Null stands for no row. */
  CatalogRoom with(String path, @Nullable ByteString before, @Nullable ByteString after) {
    String table = path.substring(0, path.indexOf('/'));
    if (table.equals(ChangeReceipts.TABLE.name())) {
      return this;
    }
    long more = weight(table, path, after) - weight(table, path, before);
    boolean isOfTransfer = OF_TRANSFERS.contains(table) || isPin(path, Pins.SYNC);
    return new CatalogRoom(
        stored + more,
        ofTransfers + (isOfTransfer ? more : 0),
        reserved + reserve(table, after) - reserve(table, before),
        inManifest + inManifest(table, path, after) - inManifest(table, path, before),
        table.equals(CatalogTable.BRANCHES.name()) ? ancestryWith(path, after) : ancestry);
  }

  private NeededAncestors ancestryWith(String path, @Nullable ByteString branch) {
    return ancestry.with(
        Integer.parseInt(path.substring(path.indexOf('/') + 1)),
        branch == null ? null : new CatalogRow(0, branch).as(CatalogTable.BRANCHES));
  }

  private static boolean isPin(String path, String owner) {
    String start = CatalogTable.PINS.path("");
    return path.startsWith(start) && Pins.isOwnedBy(path.substring(start.length()), owner);
  }

  private static long inManifest(String table, String path, @Nullable ByteString row) {
    boolean isListed =
        table.equals(BranchLabels.TABLE.name())
            || table.equals(MergeRules.TABLE.name())
            || isPin(path, Pins.TAG);
    return row != null && isListed ? path.length() + row.size() : 0;
  }

  private static long weight(String table, String path, @Nullable ByteString row) {
    return row == null
        ? 0
        : BYTES_PER_ROW
            + (long) COPIES * (path.length() + row.size())
            + (KEPT_AS_BYTES.contains(table) ? 0 : Footprint.of(row));
  }

  private static long reserve(String table, @Nullable ByteString row) {
    if (row == null) {
      return 0;
    } else if (table.equals(BranchLabels.TABLE.name())) {
      // A plan and a restore hold all labels in parsed form, but not all the time.
      return Footprint.of(row) / 4 * 3 + row.size();
    }
    return table.equals(CatalogTable.NAMES.name()) ? RESERVE_PER_NAME : 0;
  }

  /** With the reserve, of which transfers have used some. */
  private long claimed() {
    long forAncestors = (long) RESERVE_PER_NAME * ancestry.unlisted();
    return stored + Math.max(0, reserved + forAncestors - ofTransfers);
  }

  private static long limit(long heapBytes) {
    return heapBytes / 8 * 3;
  }

  private static long usersLimit(long heapBytes) {
    return limit(heapBytes) / 4 * 3;
  }

  /** Whether the rows alone take more than the users' share. */
  boolean isTight(long heapBytes) {
    return stored > usersLimit(heapBytes);
  }

  /** Throws if the step to this room goes beyond the claimant's limit. Shrinking is always fine. */
  void requireAllowed(CatalogRoom before, Claimant claimant, long heapBytes) {
    long limit = limit(heapBytes);
    if (claimant == Claimant.UPKEEP) {
      return;
    } else if (claimant == Claimant.USER) {
      if (inManifest > MANIFEST_BYTES_MAX && inManifest > before.inManifest) {
        throw INVALID_ARGUMENT.because(
            "the catalog is full: all labels, rules and tags together may have %s MiB, so that a backup can list them; remove some"
                .formatted(MANIFEST_BYTES_MAX >> 20));
      } else if (claimed() > usersLimit(heapBytes) && claimed() > before.claimed()) {
        throw full(
            "branches, tags, labels, rules and writers may together take %s MiB of it"
                .formatted(usersLimit(heapBytes) >> 20),
            "remove some");
      }
    } else if (stored > before.stored
        && (claimant == Claimant.NEW_LAYER ? claimed() : stored) > limit) {
      throw full(
          "it may take %s MiB, with what syncs and backups keep".formatted(limit >> 20),
          "remove branches, labels or rules, forget partners and sets that wait (`partner list`)");
    }
  }

  private static Failure full(String limit, String remedy) {
    return INVALID_ARGUMENT.because(
        ("the catalog is full: on nodes with this heap %s. A deleted branch counts in part until it"
                + " is purged or a retention has passed, and in full while a branch descends from"
                + " it; %s, or give the nodes larger heaps")
            .formatted(limit, remedy));
  }
}
