package org.branchgraph.core.catalog;

import com.google.protobuf.UInt32Value;

/**
 * How much of the processor time that a machine wanted its hypervisor has lately withheld, in
 * percent. Virtual machines differ tenfold in that, and stay so for minutes, so whatever clients
 * wait for belongs on the quiet ones. It is 0 on bare metal, and until a cluster has version 4.
 */
public final class HostNoise {
  /** Keyed by host. The placement controller rewrites a row only for a clear change. */
  public static final CatalogTable<UInt32Value> TABLE =
      new CatalogTable<>("host-noise", UInt32Value.parser());

  private static final int PERCENT_PER_GRADE = 10;

  private HostNoise() {}

  public static int of(CatalogView view, NodeRow node) {
    return view.get(TABLE, node.getHost()) instanceof UInt32Value noise ? noise.getValue() : 0;
  }

  public static int ofNode(CatalogView view, String address) {
    return view.get(CatalogTable.NODES, address) instanceof NodeRow node ? of(view, node) : 0;
  }

  /** For sorting, where machines that hardly differ are to be told apart by something else. */
  public static int grade(CatalogView view, NodeRow node) {
    return of(view, node) / PERCENT_PER_GRADE;
  }
}
