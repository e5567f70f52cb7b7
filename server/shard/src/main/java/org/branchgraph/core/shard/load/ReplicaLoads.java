package org.branchgraph.core.shard.load;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Entry;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.state.LayerHolds;
import org.branchgraph.core.shard.state.ShardState;

/** The loads that hold layers of one replica. It tells {@link Deposits} when that takes rows. */
public final class ReplicaLoads {
  /** Fetches the rows that the seals need, and ends with whether it has them all. */
  public interface Repair {
    Promise<Boolean> before(List<LoadCommand> seals);
  }

  private final int shard;
  private final ShardState state;
  private final Deposits deposits;
  private List<LayerState> held = List.of();

  /** The seals of the last entry for which rows were missing. */
  private List<LoadCommand> unready = List.of();

  private Repair repair = _ -> Promise.of(false);

  public ReplicaLoads(int shard, ShardState state, Deposits deposits) {
    this.shard = shard;
    this.state = state;
    this.deposits = deposits;
  }

  public List<LayerState> held() {
    return held;
  }

  /** False if the entry seals a load of which this replica lacks a run. */
  public boolean hasRowsFor(ByteString entry) {
    if (held.isEmpty()) {
      return true;
    }
    unready =
        Protos.parseShared(Entry.parser(), entry).getCommandsList().stream()
            .map(command -> command.getAdminCommand().getLoad())
            .filter(
                load ->
                    state.runs.sealsWithoutRows(
                        load, state.layer(load.getLayer()), state.progress().getShard()))
            .toList();
    return unready.isEmpty();
  }

  public void repairWith(Repair way) {
    repair = way;
  }

  public Promise<Boolean> fetchMissing() {
    return repair.before(unready);
  }

  /** Returns whether the entry may begin or end a load. {@link #reopen} must then follow it. */
  public boolean closeFor(Entry entry) {
    for (int i = 0; i < entry.getCommandsCount(); i++) {
      AdminCommand command = entry.getCommands(i).getAdminCommand();
      if (command.hasSplit()
          || command.hasLayer()
          || (command.hasLoad() && command.getLoad().getStep() != LoadCommand.Step.INGEST)) {
        close();
        return true;
      }
    }
    return false;
  }

  public void close() {
    deposits.close(shard);
  }

  /** For a state that has been written to the store. Returns whether a load has ended. */
  public boolean reopen() {
    List<LayerState> before = held;
    held = state.layers().stream().filter(LayerHolds::isLoading).toList();
    deposits.open(state.progress().getShard(), held);
    return before.stream().anyMatch(each -> !LayerHolds.isLoading(state.layer(each.getLayer())));
  }
}
