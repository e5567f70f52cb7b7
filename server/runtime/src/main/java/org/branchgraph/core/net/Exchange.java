package org.branchgraph.core.net;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;

/**
 * Hands a node's incoming frames to its lanes. A call names a slot, which picks the lane: slot 0 is
 * the control lane, which has the catalog and the node's own services, and any other slot (a
 * shard's id, say) maps to one of the remaining lanes.
 */
public final class Exchange {
  public static final int CONTROL_SLOT = 0;

  private final List<Rpc> endpoints = new ArrayList<>();

  public Exchange(Network network, List<Lane> lanes, Pacer pacer) {
    Relays.Shared relayed = new Relays.Shared();
    for (Lane lane : lanes) {
      endpoints.add(new Rpc(network, lane, pacer, endpoints.size(), this::endpointFor, relayed));
    }
  }

  /** One for each lane, in the lanes' order. */
  public List<Rpc> endpoints() {
    return List.copyOf(endpoints);
  }

  public Rpc endpointFor(int slot) {
    int others = endpoints.size() - 1;
    return endpoints.get(slot == CONTROL_SLOT || others == 0 ? 0 : 1 + slot % others);
  }

  /** To give to the network once every service is registered. */
  public Network.Listener listener() {
    return new Network.Listener() {
      @Override
      public void received(String node, byte[] frame) {
        Frame header = Frame.of(frame);
        if (header.type() == Frame.REQUEST) {
          Rpc rpc = endpointFor(header.slot());
          long arrivedNanos = rpc.lane().nanos();
          rpc.lane().execute(() -> rpc.answer(node, header, frame, arrivedNanos));
        } else if (header.callerLane() < endpoints.size()) {
          Rpc rpc = endpoints.get(header.callerLane());
          rpc.lane().execute(() -> rpc.answered(header, frame));
        }
      }

      @Override
      public void lost(String node) {
        endpoints.forEach(rpc -> rpc.lane().execute(() -> rpc.lost(node)));
      }
    };
  }
}
