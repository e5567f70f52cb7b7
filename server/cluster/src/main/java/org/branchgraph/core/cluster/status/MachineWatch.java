package org.branchgraph.core.cluster.status;

import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Turns a machine's totals into its recent shares of lost packets and of stolen time. It lives on
 * the control lane, but any thread may read those.
 */
public final class MachineWatch {
  private static final long PACKETS_SAMPLED_MIN = 200;

  /** Other tenants' peaks of a few seconds are over before any work could have left. */
  private static final float NEWEST_WEIGHT = 0.2f;

  /** Noise is ranked over half a minute, since a change of leader should last for longer. */
  private static final float NOISE_WEIGHT = 1 / 30f;

  private static final int NOISE_SAMPLES_MIN = 10;

  /** A machine counts as wanting at least so much of its time, or one tick would rank it. */
  private static final float WANTED_SHARE_MIN = 0.005f;

  private static final long OWN_PERIOD_NANOS = 250_000_000;
  private static final long OWN_KEPT_NANOS = 4 * OWN_PERIOD_NANOS;

  /** Of the machine's packets. Below it, the node's own sockets are not worth a look. */
  private static final float SUSPICIOUS_SHARE = 0.004f;

  /** Smoothed shares of all of the machine's time. */
  private static final class Theft {
    float stolen;
    float wanted;

    void add(float weight, float stolenNow, float wantedNow) {
      stolen += weight * (stolenNow - stolen);
      wanted += weight * (wantedNow - wanted);
    }

    float noise() {
      return Math.min(1, stolen / Math.max(wanted, WANTED_SHARE_MIN));
    }
  }

  private Supplier<MachineTotals> totals = () -> new MachineTotals(0, 0, 0, 0, 0);
  private @Nullable DoubleSupplier ownSockets;
  private MachineTotals atPacketSample = totals.get();
  private MachineTotals atOwnSample = totals.get();
  private MachineTotals last = totals.get();
  private float resentShare;
  private final Theft lately = new Theft();
  private final Theft lastSeconds = new Theft();
  private int noiseSamples;
  private volatile float noiseNow;
  private volatile float ownLoss;
  private volatile long ownSampledNanos = Long.MIN_VALUE;
  private boolean sampling;

  /**
   * Call it before the node starts.
   *
   * @param own the share of the node's own packets that were sent again since the last call, which
   *     may be slow; null if it is the machine's
   */
  public void use(Supplier<MachineTotals> machine, @Nullable DoubleSupplier own) {
    totals = machine;
    ownSockets = own;
    last = totals.get();
    atPacketSample = last;
    atOwnSample = last;
  }

  /** The share of the time that it wanted in the last few seconds, and did not get. */
  public float noiseNow() {
    return noiseNow;
  }

  /** Of this node's packets in the last moment. It is 0 unless somebody has had that sampled. */
  public float ownLoss(long nowNanos) {
    return nowNanos < ownSampledNanos + OWN_KEPT_NANOS ? ownLoss : 0;
  }

  /** Any thread may call, as often as it likes. */
  public void sampleOwnLoss(Lane control) {
    if (control.nanos() >= ownSampledNanos + OWN_PERIOD_NANOS) {
      ownSampledNanos = control.nanos();
      control.execute(() -> sample(control));
    }
  }

  private void sample(Lane control) {
    MachineTotals now = totals.get();
    if (sampling || now.sent() - atOwnSample.sent() < PACKETS_SAMPLED_MIN) {
      return;
    }
    float share = resentBetween(atOwnSample, now);
    atOwnSample = now;
    DoubleSupplier own = ownSockets;
    if (own == null || share < SUSPICIOUS_SHARE) {
      ownLoss = share;
      return;
    }
    sampling = true;
    control
        .offload(own::getAsDouble)
        .onDone(
            done -> {
              sampling = false;
              ownLoss = done.failure() == null ? done.await().floatValue() : 0;
            });
  }

  private static float resentBetween(MachineTotals from, MachineTotals to) {
    return (float) (to.resent() - from.resent()) / (to.sent() - from.sent());
  }

  void complete(NodeReport.Builder report) {
    MachineTotals now = totals.get();
    if (now.sent() - atPacketSample.sent() >= PACKETS_SAMPLED_MIN) {
      resentShare = resentBetween(atPacketSample, now);
      atPacketSample = now;
    }
    if (now.time() > last.time()) {
      float time = now.time() - last.time();
      float stolen = now.stolen() - last.stolen();
      float wanted = time - (now.idle() - last.idle());
      lately.add(Math.max(NOISE_WEIGHT, 1f / ++noiseSamples), stolen / time, wanted / time);
      lastSeconds.add(NEWEST_WEIGHT, stolen / time, wanted / time);
      noiseNow = lastSeconds.noise();
      last = now;
    }
    report.setResentShare(resentShare).setStolenShare(lastSeconds.stolen);
    if (noiseSamples >= NOISE_SAMPLES_MIN) {
      report.setNoise(lately.noise());
    }
  }
}
