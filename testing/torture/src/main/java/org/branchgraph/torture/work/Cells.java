package org.branchgraph.torture.work;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.StillLinkedException;
import org.branchgraph.client.Transaction;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.Event.Read;
import org.jspecify.annotations.Nullable;

/**
 * A small, contended graph, seen as cells. Each of its entities has two props, a content, and up to
 * two links to others. Guests are entities that come and go: a guest lives with a link from its
 * host, and a visitor may link to it meanwhile.
 */
final class Cells {
  static final int ENTITIES = 24;
  static final int GUESTS = 6;

  private static final String TYPE = "cell";
  static final String VALUE = "v";
  private static final List<String> PROPS = List.of("a", "b");
  private static final int CONTENT_REPEATS = 40;
  static final long GARBLED = -1;

  /** The client asks for no more ids than this in one request. */
  private static final int IDS_PER_PAGE = 5_000;

  private record Edge(String source, String target) {
    String cell() {
      return source + ">" + target;
    }
  }

  /** The cells of a guest, and of its visitor's link. */
  record Guest(String id, String visit) {
    /** What the error says of them; null if it is about something else. */
    Event.@Nullable Refusal refusal(long txn, RuntimeException error) {
      if (!String.valueOf(error.getMessage()).contains("'" + id + "'")) {
        return null;
      }
      return switch (error) {
        case NotFoundException absent -> new Event.Refusal(txn, id, false);
        case AlreadyExistsException present -> new Event.Refusal(txn, id, true);
        case StillLinkedException linked -> new Event.Refusal(txn, visit, true);
        default -> null;
      };
    }
  }

  private final List<String> entities;
  private final List<String> guests;
  private final List<Edge> plainEdges = new ArrayList<>();
  private final List<Edge> allEdges = new ArrayList<>();

  Cells(Recorder recorder) {
    this.entities = IntStream.range(0, ENTITIES).mapToObj(i -> recorder.name("e" + i)).toList();
    this.guests = IntStream.range(0, GUESTS).mapToObj(i -> recorder.name("g" + i)).toList();
    for (int i = 0; i < ENTITIES; i++) {
      plainEdges.add(new Edge(entities.get(i), entities.get((i + 1) % ENTITIES)));
      plainEdges.add(new Edge(entities.get(i), entities.get((5 * i + 12) % ENTITIES)));
    }
    allEdges.addAll(plainEdges);
    for (int i = 0; i < GUESTS; i++) {
      allEdges.addAll(List.of(home(i), visit(i)));
      recorder.history().add(new Event.Dependency(visit(i).cell(), guests.get(i)));
    }
  }

  void create(Transaction tx) {
    for (String entity : entities) {
      tx.create(entity, TYPE, Map.of());
      tx.link("root", "holds", entity);
    }
  }

  List<String> entities() {
    return entities;
  }

  List<String> guests() {
    return guests;
  }

  /** Reads the entities' props, content and outgoing links. */
  List<Read> readEntities(Transaction tx, List<String> ids) {
    return entityReads(ids, tx.getLinked(ids, true));
  }

  CompletableFuture<List<Read>> readEntitiesAsync(Transaction tx, List<String> ids) {
    return tx.getLinkedAsync(ids, true).thenApply(found -> entityReads(ids, found));
  }

  /** Reads the props of all entities, on the second page of a long request. */
  CompletableFuture<List<Read>> readPropsAsync(Transaction tx) {
    List<String> ids = new ArrayList<>(Collections.nCopies(IDS_PER_PAGE, entities.getFirst()));
    ids.addAll(entities);
    return tx.getManyAsync(ids, false)
        .thenApply(
            found ->
                found.stream()
                    .skip(IDS_PER_PAGE - 1)
                    .flatMap(entity -> propReads(entity.orElseThrow()))
                    .toList());
  }

  private static Stream<Read> propReads(Entity entity) {
    return PROPS.stream()
        .map(prop -> new Read(entity.id() + "." + prop, valueOf(entity.props(), prop)));
  }

  private List<Read> entityReads(List<String> ids, List<Optional<LinkedEntity>> found) {
    List<Read> reads = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      LinkedEntity one = found.get(i).orElseThrow(() -> new IllegalStateException(id + " is gone"));
      propReads(one.entity()).forEach(reads::add);
      reads.add(new Read(id + ".content", valueOf(one.entity().content())));
      reads.addAll(linkReads(edge -> edge.source.equals(id), one.links()));
    }
    return reads;
  }

  /** Reads links through the other index. */
  List<Read> readIncoming(Transaction tx, String id) {
    return linkReads(edge -> edge.target.equals(id), tx.linksTo(id, TYPE).toList());
  }

  List<Read> readGuests(Transaction tx, List<String> ids) {
    List<Optional<Entity>> found = tx.getMany(ids, false);
    return IntStream.range(0, ids.size())
        .mapToObj(
            i -> new Read(ids.get(i), found.get(i).map(e -> valueOf(e.props(), VALUE)).orElse(0L)))
        .toList();
  }

  /** Makes an edit that cannot be refused for what exists, and returns the cells it writes. */
  Map<String, Long> edit(Transaction tx, long value, SplittableRandom random) {
    String id = entities.get(random.nextInt(ENTITIES));
    int kind = random.nextInt(10);
    if (kind < 6) {
      String prop = PROPS.get(random.nextInt(PROPS.size()));
      tx.set(id, Map.of(prop, value));
      return Map.of(id + "." + prop, value);
    }
    if (kind < 7) {
      tx.setContent(id, contentOf(value));
      return Map.of(id + ".content", value);
    }
    return setLink(tx, plainEdges.get(random.nextInt(plainEdges.size())), kind < 9 ? value : 0);
  }

  /** Has a guest come, go, be visited or be left. The commit is refused if that cannot be. */
  Map<String, Long> editGuest(int index, Transaction tx, long value, SplittableRandom random) {
    String guest = guests.get(index);
    switch (random.nextInt(5)) {
      case 0 -> {
        tx.create(guest, TYPE, Map.of(VALUE, value));
        setLink(tx, home(index), value);
        return Map.of(guest, value, home(index).cell(), value);
      }
      case 1 -> {
        setLink(tx, home(index), 0);
        tx.delete(guest);
        return Map.of(guest, 0L, home(index).cell(), 0L);
      }
      case 2 -> {
        return setLink(tx, visit(index), value);
      }
      default -> {
        return setLink(tx, visit(index), 0);
      }
    }
  }

  Guest guest(int index) {
    return new Guest(guests.get(index), visit(index).cell());
  }

  private Edge home(int guest) {
    return new Edge(entities.get(guest), guests.get(guest));
  }

  private Edge visit(int guest) {
    return new Edge(entities.get(GUESTS + guest), guests.get(guest));
  }

  private static Map<String, Long> setLink(Transaction tx, Edge edge, long value) {
    if (value == 0) {
      tx.unlink(edge.source, TYPE, edge.target, "k");
    } else {
      tx.link(edge.source, TYPE, edge.target, "k", Map.of(VALUE, value));
    }
    return Map.of(edge.cell(), value);
  }

  /** A listing also reads the absence of the links that it does not show. */
  private List<Read> linkReads(Predicate<Edge> listed, List<Link> links) {
    Map<String, Long> values = new HashMap<>();
    for (Link link : links) {
      String cell = new Edge(link.source(), link.target()).cell();
      values.merge(cell, valueOf(link.props(), VALUE), (one, duplicate) -> GARBLED);
    }
    allEdges.stream().filter(listed).forEach(edge -> values.putIfAbsent(edge.cell(), 0L));
    return values.entrySet().stream().map(e -> new Read(e.getKey(), e.getValue())).toList();
  }

  static long valueOf(Map<String, Object> props, String name) {
    return props.getOrDefault(name, 0L) instanceof Long value ? value : GARBLED;
  }

  private static long valueOf(ByteString content) {
    if (content.size() < Long.BYTES) {
      return content.isEmpty() ? 0 : GARBLED;
    }
    long value = content.asReadOnlyByteBuffer().getLong();
    return content.equals(contentOf(value)) ? value : GARBLED;
  }

  private static ByteString contentOf(long value) {
    ByteBuffer content = ByteBuffer.allocate(CONTENT_REPEATS * Long.BYTES);
    while (content.hasRemaining()) {
      content.putLong(value);
    }
    return ByteString.copyFrom(content.flip());
  }
}
