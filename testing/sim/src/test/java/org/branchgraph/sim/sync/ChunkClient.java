package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.ContentRange;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EditChunks;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.PrepareChunks;
import org.branchgraph.api.Prop;
import org.branchgraph.api.ReadContent;
import org.branchgraph.api.Request;
import org.branchgraph.api.Slot;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.sync.PlainStore.Array;
import org.jspecify.annotations.Nullable;

/** Writes and reads a {@link PlainStore} as the clients do, but with chunks of two bytes. */
record ChunkClient(SimBranch branch) {
  private static final int CHUNK_BYTES = 2;

  /** Uploads the new chunks, and returns the edits that then make the one store into the other. */
  List<Edit> upload(String id, PlainStore from, PlainStore to) {
    List<Edit> edits = new ArrayList<>();
    edits.add(chunks(EditChunks.newBuilder().setId(id).setPrepare(PrepareChunks.newBuilder())));
    Entity.Builder put = Entity.newBuilder().setId(id);
    boolean newFile = !from.file().equals(to.file());
    if (newFile) {
      String top = to.file().length() > CHUNK_BYTES ? upload(Chunks.FILE_SLOT, to.file()) : null;
      edits.add(fill(id, Chunks.FILE_SLOT, top));
      put.setContent(top == null ? ByteString.copyFromUtf8(to.file()) : Chunks.STAND_IN)
          .addProps(prop(Chunks.HASH, top == null ? null : text(Chunks.hashIn(top))))
          .addProps(prop(Chunks.SIZE, top == null ? null : number(to.file().length())));
    }
    if (!from.note().equals(to.note())) {
      put.addProps(prop("note", text(to.note())));
    }
    for (String name : Sets.union(from.arrays().keySet(), to.arrays().keySet())) {
      Array was = from.arrays().get(name);
      Array is = to.arrays().get(name);
      if (is == null || was == null || !was.metadata().equals(is.metadata())) {
        edits.add(chunks(EditChunks.newBuilder().setId(id).setClear("/" + name + "/")));
        was = null;
      }
      if (is != null) {
        uploadArray(id, name, was, is, edits, put);
      }
    }
    if (put.getPropsCount() > 0) {
      edits.add(Edit.newBuilder().setPut(put).setSetsContent(newFile).build());
    }
    return edits;
  }

  private void uploadArray(
      String id, String name, @Nullable Array was, Array is, List<Edit> edits, Entity.Builder put) {
    if (was == null) {
      ValueList.Builder dimensions = ValueList.newBuilder().addValues(text("time=" + is.length()));
      put.addProps(prop(Chunks.METADATA + "/" + name + "/zarr.json", text(is.metadata())))
          .addProps(
              prop(
                  Chunks.DIMENSIONS + "/" + name + "/zarr.json",
                  Value.newBuilder().setList(dimensions).build()));
    }
    for (int index = 0; index < is.length(); index++) {
      String slot = "/" + name + "/c/" + index;
      String chunk = is.chunks().get(index);
      if (!Objects.equals(chunk, was == null ? null : was.chunks().get(index))) {
        edits.add(fill(id, slot, chunk == null ? null : upload(slot, chunk)));
      }
    }
  }

  /** Returns the top chunk. */
  String upload(String slot, String value) {
    if (value.length() <= CHUNK_BYTES) {
      ByteString data = ByteString.copyFromUtf8(value);
      branch.write(tx -> tx.put(Chunks.id(slot, data), Chunks.TYPE, Map.of(), data));
      return Chunks.id(slot, data);
    }
    List<String> parts = new ArrayList<>();
    Splitter.fixedLength(CHUNK_BYTES)
        .split(value)
        .forEach(part -> parts.add(upload(Integer.toString(parts.size()), part)));
    String index = Chunks.indexId(slot, parts);
    branch.write(
        tx -> {
          Map<String, Integer> sizes =
              Map.of(Chunks.SIZE, value.length(), Chunks.PART_SIZE, CHUNK_BYTES);
          tx.put(index, Chunks.TYPE, sizes, Chunks.STAND_IN);
          for (int i = 0; i < parts.size(); i++) {
            tx.link(index, Chunks.TYPE, parts.get(i), Integer.toString(i), Map.of());
          }
        });
    return index;
  }

  /** Null if there is no such entity. */
  static @Nullable PlainStore read(SimTransaction tx, String id) {
    Entity entity = tx.get(id);
    if (entity == null) {
      return null;
    }
    Map<String, String> props = new HashMap<>();
    entity.getPropsList().forEach(prop -> props.put(prop.getName(), prop.getValue().getText()));
    Map<String, Array> arrays = new TreeMap<>();
    props.forEach(
        (name, metadata) -> {
          if (name.startsWith(Chunks.METADATA)) {
            List<String> words = Splitter.on(' ').splitToList(metadata);
            Array array = new Array(words.getFirst(), Integer.parseInt(words.getLast()), Map.of());
            arrays.put(Splitter.on('/').splitToList(name).get(1), array);
          }
        });
    List<String> slots = tx.linksFrom(id).stream().map(Link::getKey).toList();
    assertThat(slots).doesNotHaveDuplicates();
    assertThat(slots.contains(Chunks.FILE_SLOT)).isEqualTo(props.containsKey(Chunks.SIZE));
    for (String slot : slots.stream().filter(each -> each.startsWith("/")).toList()) {
      List<String> path = Splitter.on('/').splitToList(slot);
      assertThat(arrays).as("the array of %s", slot).containsKey(path.get(1));
      String chunk = read(tx, ReadContent.newBuilder().setId(id).setSlot(slot));
      arrays.put(path.get(1), arrays.get(path.get(1)).with(Integer.parseInt(path.get(3)), chunk));
    }
    String file = read(tx, ReadContent.newBuilder().setId(id));
    return new PlainStore(file, props.getOrDefault("note", ""), arrays);
  }

  private static String read(SimTransaction tx, ReadContent.Builder wanted) {
    ContentRange range = tx.send(Request.newBuilder().setContent(wanted)).getContent();
    assertThat(range.getFound()).isTrue();
    assertThat(range.getData().size()).isEqualTo(range.getSize());
    return range.getData().toStringUtf8();
  }

  static Edit fill(String id, String slot, @Nullable String chunk) {
    Slot.Builder set = Slot.newBuilder().setKey(slot).setChunk(chunk == null ? "" : chunk);
    return chunks(EditChunks.newBuilder().setId(id).setSet(set));
  }

  private static Edit chunks(EditChunks.Builder edit) {
    return Edit.newBuilder().setChunks(edit).build();
  }

  private static Prop prop(String name, @Nullable Value value) {
    Prop.Builder prop = Prop.newBuilder().setName(name);
    return (value == null ? prop : prop.setValue(value)).build();
  }

  private static Value text(String text) {
    return Value.newBuilder().setText(text).build();
  }

  private static Value number(long number) {
    return Value.newBuilder().setInteger(number).build();
  }
}
