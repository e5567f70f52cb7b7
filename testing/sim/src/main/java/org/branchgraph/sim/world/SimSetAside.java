package org.branchgraph.sim.world;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** What one simulated disk holds out of use. */
public final class SimSetAside implements SetAside {
  private final SimStore store;
  private final List<Store> kept = new ArrayList<>();
  private boolean distrusted;
  private Runnable restart = () -> {};
  private @Nullable History history;

  SimSetAside(SimStore store) {
    this.store = store;
  }

  /** Takes over all that the disk held before its data was distrusted. */
  void inherit(SimSetAside before) {
    kept.addAll(before.kept);
    distrusted = true;
  }

  public List<Store> keptStores() {
    return List.copyOf(kept);
  }

  public boolean holdsDistrustedData() {
    return distrusted;
  }

  @Override
  public @Nullable History history() {
    return history;
  }

  @Override
  public void note(History next) {
    history = next;
  }

  @Override
  public void keepStore(String reason) {
    kept.add(store.copy());
  }

  /** Takes what restarts the node that now runs on this disk. */
  public void startAfreshBy(Runnable action) {
    restart = action;
  }

  @Override
  public void startAfresh(String reason) {
    restart.run();
  }
}
