package org.branchgraph.sim.log;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.KeyRange;
import org.jspecify.annotations.Nullable;

/** Tells the group's history of each entry that a machine applies. */
record WatchedMachine(StateMachine machine, GroupHistory history) implements StateMachine {

  @Override
  public void apply(long index, ByteString entry) {
    history.applies(machine.appliedIndex(), index, entry.toByteArray());
    machine.apply(index, entry);
  }

  @Override
  public long appliedIndex() {
    return machine.appliedIndex();
  }

  @Override
  public @Nullable Clock clock() {
    return machine.clock();
  }

  @Override
  public boolean canApply(ByteString entry) {
    return machine.canApply(entry);
  }

  @Override
  public Promise<Boolean> fetchMissing() {
    return machine.fetchMissing();
  }

  @Override
  public boolean probesLeader() {
    return machine.probesLeader();
  }

  @Override
  public void beforeHeartbeat() {
    machine.beforeHeartbeat();
  }

  @Override
  public List<Member> founders() {
    return machine.founders();
  }

  @Override
  public void lead(long term) {
    machine.lead(term);
  }

  @Override
  public void follow(@Nullable String leader) {
    machine.follow(leader);
  }

  @Override
  public List<KeyRange> ranges() {
    return machine.ranges();
  }

  @Override
  public void restoring() {
    machine.restoring();
  }

  @Override
  public void restored() {
    machine.restored();
  }
}
