package org.branchgraph.core.shard.witness;

import com.google.protobuf.Int64Value;
import java.util.OptionalLong;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/** Asks the witnesses of a branch, and sees to it that a branch which needs them gets them. */
public final class MarkReader {
  /** Asking the leaders of so few costs no more, and needs nothing of the writers. */
  static final int UNWITNESSED_SHARDS_MAX = 16;

  /** After that, asking all leaders is the better bet. */
  private static final long PATIENCE_MILLIS = 400;

  private static final long REQUEST_MILLIS = 5000;

  private final Lane lane;
  private final Catalog catalog;
  private final PanelCalls calls;
  private boolean isRequesting;

  public MarkReader(Rpc rpc, Catalog catalog) {
    this.catalog = catalog;
    lane = rpc.lane();
    calls = new PanelCalls(rpc);
  }

  /**
   * At or above every commit of the layer that was acknowledged or strongly read before this call.
   * Empty if the layer has no witnesses, or they do not answer.
   */
  public OptionalLong read(int layer, Deadline deadline) {
    CatalogView view = catalog.view();
    Int64Value floor = view.get(PanelCalls.FLOORS, Integer.toString(layer));
    WitnessPanel panel = view.get(PanelCalls.PANEL, "");
    if (floor == null || floor.getValue() == 0 || panel == null) {
      return OptionalLong.empty();
    }
    OptionalLong mark = calls.ask(panel, deadline.halfWithin(PATIENCE_MILLIS));
    return mark.isEmpty() ? mark : OptionalLong.of(Math.max(mark.getAsLong(), floor.getValue()));
  }

  /** Whether the layer should have witnesses while programs look at its stamps. */
  public boolean areDue(int layer) {
    CatalogView view = catalog.view();
    return view.firstShardsOf(layer, UNWITNESSED_SHARDS_MAX + 1).size() > UNWITNESSED_SHARDS_MAX
        && PanelKeeper.mayHavePanel(view);
  }

  /** Asks for witnesses, if the layer should have them. Does not wait. */
  public void request(int layer) {
    String key = Integer.toString(layer);
    if (isRequesting || catalog.view().get(PanelCalls.FLOORS, key) != null || !areDue(layer)) {
      return;
    }
    isRequesting = true;
    lane.start(() -> catalog.change(lane.deadline(REQUEST_MILLIS), update -> enter(update, key)))
        .onDone(unused -> isRequesting = false);
  }

  private static void enter(Catalog.Update update, String key) {
    if (update.get(PanelCalls.FLOORS, key) == null) {
      update.put(PanelCalls.FLOORS, key, Int64Value.getDefaultInstance());
    }
  }
}
