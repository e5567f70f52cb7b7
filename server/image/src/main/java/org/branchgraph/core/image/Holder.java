package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;

/** The parts that one node holds. One lane takes the keepers' calls, and any may read the parts. */
final class Holder {
  /** Long enough for a dead keeper's successor to take the image over. */
  private static final long LEASE_MILLIS = 45_000;

  /** A keeper renews a lease every second. After so long a silence, a successor is called. */
  private static final long SILENCE_MILLIS = 4000;

  private static final double SAMPLE_SECONDS_MIN = 0.5;

  private record Lease(ReservePart terms, Deadline end) {}

  /** One lane's replicas. */
  private record Hosted(Lane lane, Replicas replicas) {
    Map<Integer, Long> requestsOf(Set<Integer> shards) {
      return replicas.all().stream()
          .filter(replica -> replica.isLeader() && shards.contains(replica.id()))
          .collect(Collectors.toMap(Replica::id, it -> it.load().commits() + it.load().reads()));
    }
  }

  private final ImageMemory memory;
  private final List<Hosted> hosted = new ArrayList<>();

  /** A part has one name for each keeper that has taken its image over. */
  private final Map<PartName, HeldPart> parts = new ConcurrentHashMap<>();

  private final Map<PartName, Lease> leases = new LinkedHashMap<>();

  private Map<Integer, Long> sampled = Map.of();
  private long sampledNanos = Long.MIN_VALUE / 2;
  private boolean atWork;

  Holder(ImageMemory memory) {
    this.memory = memory;
  }

  void serve(Rpc rpc, Catalog catalog, Replicas replicas, HeapBudget heap) {
    Lane lane = rpc.lane();
    hosted.add(new Hosted(lane, replicas));
    rpc.serveSteps(
        ImageCalls.WALK,
        (slot, walk) ->
            Promise.of(readable(walk.getName(), walk.getWindow(), LinkPart.class).walk(walk)));
    rpc.serveSteps(ImageCalls.READ, (slot, call) -> Promise.of(EntityCall.serve(call, this)));
    rpc.serve(ImageCalls.SCAN, (slot, request) -> scan(request, lane, heap));
    serve(rpc, ImageCalls.PROBE, name -> part(name).requireServes(0));
    if (rpc.otherLaneFor(ImageCalls.SLOT) == 0) {
      serve(rpc, ImageCalls.RESERVE, request -> reserve(request, rpc, catalog));
      serve(rpc, ImageCalls.ADOPT, request -> adopt(request, rpc, catalog));
      rpc.serveSteps(ImageCalls.FIND, (slot, subject) -> Promise.of(find(subject)));
      rpc.serve(ImageCalls.LIST, (slot, request) -> list(request, lane));
      serve(rpc, ImageCalls.RENEW, name -> renew(name, lane, catalog));
      serve(rpc, ImageCalls.PUT, put -> part(put.getName()).put(put));
      serve(rpc, ImageCalls.MARK, changed -> part(changed.getName()).mark(changed));
      serve(rpc, ImageCalls.SEAL, whole -> part(whole.getName()).seal(whole));
      rpc.serve(ImageCalls.TAKE, (slot, request) -> take(request, lane));
      serve(rpc, ImageCalls.RELEASE, this::release);
    }
  }

  private static <Q extends MessageLite> void serve(
      Rpc rpc, Method<Q, Empty> method, Consumer<Q> handler) {
    rpc.serve(
        method,
        (slot, request) -> {
          handler.accept(request);
          return Empty.getDefaultInstance();
        });
  }

  <P extends HeldPart> P readable(PartName name, int window, Class<P> kind) {
    HeldPart part = part(name);
    part.requireServes(window);
    return kind.cast(part);
  }

  private HeldPart part(PartName name) {
    HeldPart part = parts.get(name);
    if (part == null) {
      throw NOT_FOUND.because("this node does not hold that part of the image");
    }
    return part;
  }

  private PartPages scan(ScanPart request, Lane lane, HeapBudget heap) {
    EntityPart part = readable(request.getName(), request.getWindow(), EntityPart.class);
    try (Account account = heap.openForExtras()) {
      ScanPart paid =
          account.tryCover((long) Pages.COPIES * request.getRoom())
              ? request
              : request.toBuilder().setRoom(0).build();
      return lane.offload(() -> EntityScans.serve(part, paid)).await();
    }
  }

  private TakenLists take(TakeLists request, Lane lane) {
    IdRangePart part = readable(request.getName(), 0, IdRangePart.class);
    return lane.offload(() -> part.take(request)).await();
  }

  private Extract list(ListPart request, Lane lane) {
    EntityPart part = readable(request.getName(), 0, EntityPart.class);
    return lane.offload(() -> part.list(request.getFromRow())).await();
  }

  private HeldParts find(ImageSubject subject) {
    return HeldParts.newBuilder()
        .addAllParts(
            leases.values().stream()
                .map(Lease::terms)
                .filter(
                    each -> each.getSubject().equals(subject) && part(each.getName()).isSealed())
                .toList())
        .build();
  }

  private void adopt(AdoptPart request, Rpc rpc, Catalog catalog) {
    HeldPart part = readable(request.getName(), 0, HeldPart.class);
    ReservePart.Builder terms =
        Invariants.present(leases.get(request.getName()), "a part's lease").terms().toBuilder();
    terms.getNameBuilder().setImage(request.getNewImage());
    parts.putIfAbsent(terms.getName(), part);
    lease(terms.build(), rpc, catalog);
  }

  private void reserve(ReservePart request, Rpc rpc, Catalog catalog) {
    memory.setLeadsForks(!requestsOfLedForks(rpc.lane(), catalog.view()).isEmpty());
    PartName name = request.getName();
    if (!parts.containsKey(name)) {
      HeldPart part = emptyPart(request);
      if (!part.tryReserve(request.getBytes())) {
        throw UNAVAILABLE.because("this node has no room for a part of the image");
      }
      parts.put(name, part);
    }
    lease(request, rpc, catalog);
  }

  private void lease(ReservePart terms, Rpc rpc, Catalog catalog) {
    Lane lane = rpc.lane();
    if (leases.put(terms.getName(), new Lease(terms, lane.deadline(LEASE_MILLIS))) == null) {
      lane.start(() -> watchLease(terms.getName(), rpc, catalog));
    }
  }

  private HeldPart emptyPart(ReservePart request) {
    if (request.getKind() == ImageKind.ENTITIES) {
      return new EntityPart(memory);
    }
    return request.getLists() == 0
        ? new IdRangePart(memory, request)
        : new DepthFirstPart(memory, request.getLists());
  }

  /**
   * A node that has come to lead forks at work needs the memory for their cache, and gives the part
   * up. Idle ones do not count: when many come and go, every node leads some.
   */
  private void renew(PartName name, Lane lane, Catalog catalog) {
    memory.setLeadsForks(leadsForksAtWork(lane, catalog.view()));
    if (memory.isOverdrawn() && parts.get(name) instanceof HeldPart part) {
      leases.keySet().stream()
          .filter(each -> part.equals(parts.get(each)))
          .toList()
          .forEach(this::release);
    }
    Deadline end = lane.deadline(LEASE_MILLIS);
    if (leases.computeIfPresent(name, (unused, old) -> new Lease(old.terms(), end)) == null) {
      throw NOT_FOUND.because("this node has given up that part of the image");
    }
  }

  private boolean leadsForksAtWork(Lane lane, CatalogView catalog) {
    Map<Integer, Long> requests = requestsOfLedForks(lane, catalog);
    double seconds = (lane.nanos() - sampledNanos) / 1e9;
    if (seconds >= SAMPLE_SECONDS_MIN) {
      long served =
          requests.entrySet().stream()
              .mapToLong(now -> now.getValue() - sampled.getOrDefault(now.getKey(), now.getValue()))
              .sum();
      atWork = served >= Census.BUSY_REQUESTS * seconds;
      sampled = requests;
      sampledNanos = lane.nanos();
    }
    return atWork;
  }

  /** The running totals of the shards of forks that this node leads. */
  private Map<Integer, Long> requestsOfLedForks(Lane lane, CatalogView catalog) {
    Set<Integer> shards =
        Placement.shardsOfForks(catalog).stream().map(Shard::getId).collect(Collectors.toSet());
    List<Promise<Map<Integer, Long>>> byLane =
        hosted.stream().map(each -> lane.on(each.lane(), () -> each.requestsOf(shards))).toList();
    Map<Integer, Long> all = new HashMap<>();
    Promise.awaitAll(byLane).forEach(all::putAll);
    return all;
  }

  private void watchLease(PartName name, Rpc rpc, Catalog catalog) {
    while (leases.get(name) instanceof Lease lease && !lease.end().passed()) {
      long silentMillis = LEASE_MILLIS - lease.end().millisLeft();
      boolean isOrphan = silentMillis >= SILENCE_MILLIS;
      if (isOrphan && part(name).isSealed() && Placement.isUpgraded(catalog.view())) {
        ImageDemand.Builder call = ImageDemand.newBuilder().setSubject(lease.terms().getSubject());
        if (ImagedLayers.isCurrent(catalog.view(), call.getSubject())) {
          rpc.lane()
              .start(
                  () ->
                      new Holders(rpc).askKeepers(catalog.view(), call.setOrphaned(true).build()));
        }
      }
      rpc.lane().sleep(isOrphan ? SILENCE_MILLIS : SILENCE_MILLIS - silentMillis);
    }
    release(name);
  }

  private void release(PartName name) {
    leases.remove(name);
    if (parts.remove(name) instanceof HeldPart part && !parts.containsValue(part)) {
      part.release();
    }
  }
}
