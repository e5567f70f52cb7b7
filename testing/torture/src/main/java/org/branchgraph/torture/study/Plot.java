package org.branchgraph.torture.study;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.SetProps;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.client.Values;
import org.jspecify.annotations.Nullable;

/**
 * A study's own part of the graph, seen as cells. A hub holds a few gauges with props, content, the
 * kept mark and links, a few guests that come and go, and by up to two anchors a ring. Values are
 * few, so sides often agree or put one back. No user deletes the ring, so only its anchors are
 * cells.
 */
final class Plot {
  private static final int GAUGES = 3;
  private static final int GUESTS = 2;
  private static final int RING_SIZE = 3;
  private static final int VALUES = 3;
  private static final String TYPE = "Plot";
  private static final String VALUE = "v";
  private static final String HOLDS = "holds";
  private static final String ANCHOR = "anchor";
  private static final String FEEDS = "feeds";
  private static final long GARBLED = -1;

  /** An entity and a link for each member. */
  static final long RING_RECORDS = 2L * RING_SIZE;

  /** Edits, and the cells that they write. */
  record Change(List<Edit> edits, Map<String, Long> writes) {
    Change() {
      this(new ArrayList<>(), new TreeMap<>());
    }

    private Change add(Edit.Builder edit) {
      edits.add(edit.build());
      return this;
    }

    private Change write(String id, String part, long value) {
      writes.put(id + "|" + part, value);
      return this;
    }
  }

  private final String hub;
  private final List<String> gauges;
  private final List<String> guests;
  private final List<String> ring;

  Plot(String hub) {
    this.hub = hub;
    this.gauges = numbered("gauge", GAUGES);
    this.guests = numbered("guest", GUESTS);
    this.ring = numbered("ring", RING_SIZE);
  }

  List<String> ids() {
    return Stream.of(List.of(hub), gauges, guests).flatMap(List::stream).toList();
  }

  List<String> ring() {
    return ring;
  }

  Change create() {
    var change = new Change().add(put(hub, 0)).add(link("root", HOLDS, hub, 1));
    gauges.forEach(gauge -> change.add(put(gauge, 0)).add(link(hub, HOLDS, gauge, 1)));
    return change;
  }

  /** Leaves the whole plot to the collector. */
  Change abandon() {
    var change = new Change().add(link("root", HOLDS, hub, 0));
    gauges.forEach(gauge -> change.add(Edit.newBuilder().setRelease(gauge)));
    return change;
  }

  /** With its first anchor. */
  Change createRing() {
    var change = new Change();
    ring.forEach(member -> change.add(put(member, 0)));
    for (int i = 0; i < RING_SIZE; i++) {
      change.add(link(ring.get(i), FEEDS, ring.get((i + 1) % RING_SIZE), 1));
    }
    return anchor(change, 0, true);
  }

  /** An entity below the ring, which is no cell either. */
  String spur() {
    return hub + "/spur";
  }

  Change createSpur() {
    var content = SetContent.newBuilder().setId(spur()).setContent(ByteString.copyFromUtf8("#"));
    return new Change()
        .add(put(spur(), 1))
        .add(Edit.newBuilder().setSetContent(content))
        .add(link(ring.getFirst(), FEEDS, spur(), 1));
  }

  Change removeSpur() {
    return new Change().add(link(ring.getFirst(), FEEDS, spur(), 0));
  }

  Change anchor(int index, boolean present) {
    return anchor(new Change(), index, present);
  }

  private Change anchor(Change change, int index, boolean present) {
    long value = present ? 1 : 0;
    return change.add(link(hub, ANCHOR, ring.get(index), value)).write(hub, ring.get(index), value);
  }

  /** A few edits that a branch with these cells accepts. */
  Change scramble(Map<String, Long> cells, RandomGenerator random) {
    var change = new Change();
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      editGauge(change, random);
    }
    if (random.nextBoolean()) {
      editGuest(change, guests.get(random.nextInt(GUESTS)), cells, random.nextLong(VALUES));
    }
    return change;
  }

  private void editGauge(Change change, RandomGenerator random) {
    int index = random.nextInt(GAUGES);
    String gauge = gauges.get(index);
    long value = random.nextLong(VALUES);
    switch (random.nextInt(4)) {
      case 0 -> {
        var set = SetProps.newBuilder().setId(gauge).addAllProps(Values.encode(props(value)));
        change.add(Edit.newBuilder().setSet(set)).write(gauge, VALUE, value);
      }
      case 1 -> {
        var content = ByteString.copyFromUtf8("#".repeat((int) value));
        var set = SetContent.newBuilder().setId(gauge).setContent(content);
        change.add(Edit.newBuilder().setSetContent(set)).write(gauge, "content", value);
      }
      case 2 -> {
        Edit.Builder edit = Edit.newBuilder();
        change
            .add(value == 1 ? edit.setKeep(gauge) : edit.setRelease(gauge))
            .write(gauge, "kept", value % 2);
      }
      default -> {
        String next = gauges.get((index + 1) % GAUGES);
        change.add(link(gauge, FEEDS, next, value)).write(gauge, next, value);
      }
    }
  }

  private void editGuest(Change change, String guest, Map<String, Long> cells, long value) {
    if (value != 0) {
      change.add(put(guest, value)).add(link(hub, HOLDS, guest, 1));
    } else if (cells.containsKey(guest + "|" + VALUE)) {
      change.add(link(hub, HOLDS, guest, 0)).add(Edit.newBuilder().setDelete(guest));
    }
    change.write(guest, VALUE, value);
  }

  /** An entity that the hub should hold and does not, or the reverse, shows as a stray cell. */
  Map<String, Long> cellsOf(List<LinkedEntity> found) {
    var cells = new Change();
    List<String> held = new ArrayList<>(List.of(hub));
    for (LinkedEntity one : found) {
      String id = one.entity().id();
      cells.write(id, VALUE, valueOf(one.entity().props()));
      cells.write(id, "content", one.entity().content().size());
      cells.write(id, "kept", one.entity().kept() ? 1 : 0);
      for (var link : one.links()) {
        if (link.type().equals(HOLDS)) {
          held.add(link.target());
        } else {
          cells.write(id, link.target(), valueOf(link.props()));
        }
      }
    }
    List<String> present = found.stream().map(one -> one.entity().id()).toList();
    for (String id : ids()) {
      boolean due = held.contains(id) || !guests.contains(id);
      if (present.contains(id) != due || held.contains(id) != due) {
        cells.write(id, "held", GARBLED);
      }
    }
    cells.writes().values().removeIf(value -> value == 0);
    return cells.writes();
  }

  /** The link that holds a guest comes and goes with it, and is part of its cell. */
  String subjectOf(MergeConflict conflict) {
    return guests.stream().filter(conflict.getName()::contains).findAny().orElse(conflict.getId());
  }

  private List<String> numbered(String kind, int count) {
    return IntStream.range(0, count).mapToObj(i -> hub + "/" + kind + i).toList();
  }

  private static Edit.Builder put(String id, long value) {
    var entity = Entity.newBuilder().setId(id).setType(TYPE);
    return Edit.newBuilder().setPut(entity.addAllProps(Values.encode(props(value))));
  }

  /** The value 0 removes it. */
  private static Edit.Builder link(String source, String type, String target, long value) {
    var link = Link.newBuilder().setSource(source).setType(type).setTarget(target).setKey("k");
    return value == 0
        ? Edit.newBuilder().setUnlink(link)
        : Edit.newBuilder().setLink(link.addAllProps(Values.encode(props(value))));
  }

  private static Map<String, @Nullable Long> props(long value) {
    return Collections.singletonMap(VALUE, value == 0 ? null : value);
  }

  private static long valueOf(Map<String, Object> props) {
    return props.getOrDefault(VALUE, 0L) instanceof Long value ? value : GARBLED;
  }
}
