package org.branchgraph.core.shard.witness;

import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;

import java.util.Objects;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Progress;
import org.jspecify.annotations.Nullable;

/** Tells the witnesses the stamps of all leaders on one lane. */
public final class Notices {
  /** Bounds the calls of a busy lane. Its entries wait longer than this anyway. */
  private static final long GAP_NANOS = 2_000_000;

  private static final long RETRY_MILLIS = 100;

  private final Lane lane;
  private final Supplier<CatalogView> catalog;
  private final PanelCalls calls;
  private @Nullable Telling current;

  /** The lane also becomes able to serve as a witness. */
  public Notices(Rpc rpc, Supplier<CatalogView> catalog) {
    this.catalog = catalog;
    lane = rpc.lane();
    calls = new PanelCalls(rpc);
    StampWitness.serve(rpc);
  }

  /**
   * Ends once every later reader of the shard's witnesses gets at least this stamp. It never fails.
   * Null if that holds already, or the shard has no witnesses.
   */
  public @Nullable Promise<Done> tell(Progress shard, long stamp) {
    Telling telling = tellingOf(shard);
    return telling == null || stamp <= telling.told ? null : telling.raise(stamp);
  }

  /** A commit that could not be acknowledged is better refused, than left in doubt. */
  public void requireInReach(Progress shard) {
    if (tellingOf(shard) instanceof Telling telling && telling.isCutOff) {
      throw LOCKED.because(
          "shard %s cannot reach the catalog's nodes, which witness the branch's stamps"
              .formatted(shard.getShard().getId()));
    }
  }

  private @Nullable Telling tellingOf(Progress shard) {
    // A revived shard may have lost the entry that enrolled it.
    if (!shard.hasEnrolment() && shard.getShard().getRevival() == 0) {
      return null;
    }
    Enrolment enrolment = shard.getEnrolment();
    CatalogView view = catalog.get();
    boolean isKnown = view.version() >= enrolment.getSince();
    WitnessPanel panel = isKnown ? view.get(PanelCalls.PANEL, "") : enrolment.getPanel();
    if (panel != null && (current == null || !current.panel.equals(panel))) {
      current = new Telling(panel, isKnown ? view.version() : enrolment.getSince());
    }
    return panel == null ? null : current;
  }

  /** The calls to one panel. One round is under way at a time, with the highest stamp so far. */
  private final class Telling {
    final WitnessPanel panel;
    long told;
    boolean isCutOff;

    /** A version of the catalog that has the panel. */
    private final long since;

    private final Batcher<Done, Done> rounds = new Batcher<>(lane, unused -> round());
    private long wanted;
    private long sent;
    private long sentNanos = lane.nanos() - GAP_NANOS;
    private Promise<Done> underWay = Promise.of(Done.DONE);

    Telling(WitnessPanel panel, long since) {
      this.panel = panel;
      this.since = since;
    }

    Promise<Done> raise(long stamp) {
      if (stamp <= sent) {
        return underWay;
      }
      wanted = Math.max(wanted, stamp);
      return rounds.submit(Done.DONE);
    }

    private Done round() {
      long earlyNanos = sentNanos + GAP_NANOS - lane.nanos();
      if (earlyNanos > 0) {
        lane.sleep(Math.ceilDiv(earlyNanos, 1_000_000));
      }
      if (wanted > told) {
        sent = wanted;
        sentNanos = lane.nanos();
        underWay = new Promise<>();
        while (!calls.tell(panel, sent, lane.deadline(PanelCalls.CALL_MILLIS)) && !hasEnded()) {
          isCutOff = lane.nanos() - sentNanos >= PanelCalls.CALL_MILLIS * 1_000_000;
          lane.sleep(RETRY_MILLIS);
        }
        isCutOff = false;
        told = sent;
        underWay.complete(Done.DONE);
      }
      return Done.DONE;
    }

    /** The next panel's floor then covers the stamp, since the shard logs that panel later. */
    private boolean hasEnded() {
      CatalogView view = catalog.get();
      return view.version() >= since && !Objects.equals(panel, view.get(PanelCalls.PANEL, ""));
    }
  }
}
