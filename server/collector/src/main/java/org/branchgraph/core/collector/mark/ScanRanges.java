package org.branchgraph.core.collector.mark;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.collector.scan.VersionCursor;
import org.branchgraph.core.graph.Keys;

/** Cuts scans at positions, so that a few large shards can still use many cores. */
final class ScanRanges {
  private ScanRanges() {}

  static ScanRequest from(ScanRequest scan, long position) {
    return scan.toBuilder().setFrom(ByteString.copyFrom(Longs.toByteArray(position))).build();
  }

  static long start(ScanRequest scan) {
    return VersionCursor.position(scan.getFrom().toByteArray());
  }

  static int firstLayer(ScanRequest scan) {
    return Keys.layerAt(start(scan));
  }

  static boolean isWithinLayer(ScanRequest scan) {
    return firstLayer(scan) == Keys.layerAt(scan.getTo() - 1);
  }

  /** At most so many equal parts; none if the scan's slice lies outside its range. */
  static List<ScanRequest> cut(ScanRequest scan, int count) {
    long from = start(scan);
    long to = scan.getTo();
    if (isWithinLayer(scan)) {
      long layer = Keys.firstPosition(firstLayer(scan));
      from = Math.max(from, layer + Fingerprints.firstHash(scan.getSlice(), scan.getSlices()));
      to = Math.min(to, layer + Fingerprints.firstHash(scan.getSlice() + 1, scan.getSlices()));
    }
    List<ScanRequest> parts = new ArrayList<>();
    for (int left = count; from < to; left--) {
      long end = from + Math.ceilDiv(to - from, left);
      // The first may go on from a key in the middle of an entity.
      parts.add((parts.isEmpty() ? scan : from(scan, from)).toBuilder().setTo(end).build());
      from = end;
    }
    return parts;
  }
}
