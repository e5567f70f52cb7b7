package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.net.Network;
import org.branchgraph.raft.format.Envelope;

/** Gathers what one lane's members send, into one packet for each node and wire. */
final class Post {
  private static final int PACKET_BYTES = 256 << 10;

  private record Route(Network wire, String node) {}

  private static final class Parcel {
    final List<Envelope> envelopes = new ArrayList<>(2);
    int bytes;
    boolean urgent;
  }

  private final Wires wires;
  private final Map<Route, Parcel> parcels = new LinkedHashMap<>();

  Post(Wires wires) {
    this.wires = wires;
  }

  /** What is not urgent waits for company, or else for the next heartbeat. */
  void add(String node, Envelope envelope, boolean urgent) {
    Route route = new Route(wires.carrying(envelope), node);
    Parcel parcel = parcels.computeIfAbsent(route, unused -> new Parcel());
    parcel.envelopes.add(envelope);
    parcel.bytes += Packet.bytesOf(envelope);
    parcel.urgent |= urgent;
    if (parcel.bytes >= PACKET_BYTES) {
      parcels.remove(route);
      send(route, parcel);
    }
  }

  void flush(boolean all) {
    for (var each = parcels.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Route, Parcel> entry = each.next();
      if (all || entry.getValue().urgent) {
        send(entry.getKey(), entry.getValue());
        each.remove();
      }
    }
  }

  private static void send(Route route, Parcel parcel) {
    route.wire().send(route.node(), Packet.encode(parcel.envelopes));
  }
}
