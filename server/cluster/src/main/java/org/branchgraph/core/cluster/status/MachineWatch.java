package org.branchgraph.core.cluster.status;

import java.util.function.Supplier;
import org.branchgraph.core.cluster.NodeReport;

/** Turns a machine's totals into its recent shares of lost packets and of stolen time. */
final class MachineWatch {
  private static final long PACKETS_SAMPLED_MIN = 200;

  /** Other tenants' peaks of a few seconds are over before any work could have left. */
  private static final float NEWEST_WEIGHT = 0.2f;

  private final Supplier<MachineTotals> totals;
  private MachineTotals atPacketSample;
  private MachineTotals last;
  private float resentShare;
  private float stolenShare;

  MachineWatch(Supplier<MachineTotals> totals) {
    this.totals = totals;
    last = totals.get();
    atPacketSample = last;
  }

  void complete(NodeReport.Builder report) {
    MachineTotals now = totals.get();
    long sent = now.sent() - atPacketSample.sent();
    if (sent >= PACKETS_SAMPLED_MIN) {
      resentShare = (float) (now.resent() - atPacketSample.resent()) / sent;
      atPacketSample = now;
    }
    if (now.time() > last.time()) {
      float stolen = (float) (now.stolen() - last.stolen()) / (now.time() - last.time());
      stolenShare += NEWEST_WEIGHT * (stolen - stolenShare);
      last = now;
    }
    report.setResentShare(resentShare).setStolenShare(stolenShare);
  }
}
