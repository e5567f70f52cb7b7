package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.UInt32Value;

/**
 * Lets two releases share a cluster. The version says what all nodes understand, so a release uses
 * a new log entry, field, call or file format only once the version that brought it is in force.
 * Until an admin raises it, any node can go back to the earlier release.
 *
 * <p>Whoever sends or proposes asks {@link #of}. A replica that applies an entry asks its shard's
 * {@code Progress.version}, which comes through the log, since copies of the catalog differ.
 *
 * @param release this build's name
 * @param oldest the lowest version of a cluster that it can run in
 * @param newest the highest
 */
public record ClusterVersion(String release, int oldest, int newest) {
  public static final String RELEASE = "0.7.0";
  public static final ClusterVersion SPOKEN = new ClusterVersion(RELEASE, 1, 5);

  /**
   * The version that release 0.4.1 brought. Every node knows it, since earlier releases are
   * refused. But a cluster stays below it until its upgrade is finished, and that decides what is
   * stored.
   */
  public static final int SINCE_0_4_1 = 2;

  /** The version that release 0.5.0 brought. */
  public static final int SINCE_0_5_0 = 3;

  /** The version that release 0.6.0 brought. */
  public static final int SINCE_0_6_0 = 4;

  /** The version that release 0.7.0 brought. */
  public static final int SINCE_0_7_0 = 5;

  /** One row. */
  public static final CatalogTable<UInt32Value> TABLE =
      new CatalogTable<>("cluster-version", UInt32Value.parser());

  /** Data from before there were versions has the first. */
  public static int of(CatalogView catalog) {
    return catalog.get(TABLE, "") instanceof UInt32Value version ? version.getValue() : 1;
  }

  public static boolean isInForce(int version, CatalogView catalog) {
    return of(catalog) >= version;
  }

  /** Refuses a user's request for features, named in the plural, that some node may not know. */
  public static void require(int version, CatalogView catalog, String features) {
    if (!isInForce(version, catalog)) {
      throw INVALID_ARGUMENT.because(
          features + " need all nodes on this release; upgrade them, and run `upgrade finish`");
    }
  }

  /**
   * Whether commits and merges leave the marks of a {@code Rebirth}. A missing mark is taken as
   * proof, so either all nodes write them or none, and at the first version those of 0.4.1 do not.
   */
  public static boolean marksRebirths(CatalogView catalog) {
    return isInForce(SINCE_0_4_1, catalog);
  }

  /**
   * A stamp by which {@link #SINCE_0_4_1} was in force; 0 if none is known yet. Only from then on
   * do the marks of a {@code Rebirth} tell an entity from an earlier one of its id.
   */
  public static long marksSince(CatalogView catalog) {
    boolean foundedWithThem =
        marksRebirths(catalog)
            && catalog.versionOf(TABLE, "")
                == catalog.versionOf(CatalogTable.FIGURES, CatalogScalar.CLUSTER_ID.name());
    return foundedWithThem ? 1 : CatalogScalar.MARKS_SINCE.in(catalog);
  }

  /** Halts the node unless this build knows all that the version may have brought. */
  public void requireKnown(int version) {
    if (version > newest) {
      throw new AssertionError(
          "the cluster has version %s, and release %s knows only up to %s; run a later release"
              .formatted(version, release, newest));
    }
  }

  /** Halts the node if this build would use what other nodes may not know. */
  public void requireReached(int version) {
    if (version < oldest) {
      throw new AssertionError(
          "the cluster has version %s, and release %s needs %s; finish the upgrade to an earlier release first"
              .formatted(version, release, oldest));
    }
  }
}
