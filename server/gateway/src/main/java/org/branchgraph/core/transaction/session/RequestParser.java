package org.branchgraph.core.transaction.session;

import static com.google.protobuf.CodedInputStream.decodeZigZag32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.util.Arrays;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Get;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.Rollback;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Slice;
import org.branchgraph.core.net.Protos;

/**
 * Parses a client's frame exactly as the generated parser would, but the usual requests with far
 * less code. That code is cold whenever a lane wakes.
 *
 * <p>It judges nothing. At any field that it does not list, and at anything malformed, it {@link
 * #giveUp gives up}, and the generated parser takes that request.
 */
final class RequestParser {
  /** A larger request warms the generated code itself, and is not worth a copy for giving up. */
  private static final int REQUEST_BYTES_MAX = 16 << 10;

  private final byte[] frame;
  private int at;
  private int wireType;
  private boolean gaveUp;

  private RequestParser(byte[] frame) {
    this.frame = frame;
  }

  /** Throws {@code INVALID_ARGUMENT} if the frame is malformed. */
  static Requests parse(byte[] frame) {
    return new RequestParser(frame).requests();
  }

  private Requests requests() {
    Requests.Builder into = Requests.newBuilder();
    while (continues(frame.length)) {
      int start = at;
      switch (field()) {
        case Requests.REQUESTS_FIELD_NUMBER -> addRequest(start, into);
        case Requests.PATIENT_FIELD_NUMBER -> into.setPatient(flag());
        case Requests.PIPELINED_FIELD_NUMBER -> into.setPipelined(flag());
        case Requests.NOW_FIELD_NUMBER -> into.setNow(number());
        default -> giveUp();
      }
    }
    return gaveUp ? Protos.parseClients(Requests.parser(), frame) : into.build();
  }

  private void addRequest(int start, Requests.Builder into) {
    int end = end();
    if (gaveUp || end - start > REQUEST_BYTES_MAX) {
      giveUp();
      return;
    }
    Request request = request(end);
    if (gaveUp) {
      byte[] alone = Arrays.copyOfRange(frame, start, end);
      request = Protos.parseClients(Requests.parser(), alone).getRequests(0);
      gaveUp = false;
      at = end;
    }
    into.addRequests(request);
  }

  private Request request(int end) {
    Request.Builder into = Request.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Request.ID_FIELD_NUMBER -> into.setId(number());
        case Request.TRANSACTION_FIELD_NUMBER -> into.setTransaction(number());
        case Request.BEGIN_FIELD_NUMBER -> into.setBegin(begin(endOfFirst(into.hasBegin())));
        case Request.EDITS_FIELD_NUMBER -> into.addEdits(edit(end()));
        case Request.TIMEOUT_MILLIS_FIELD_NUMBER -> into.setTimeoutMillis((int) number());
        case Request.LAST_FIELD_NUMBER -> into.setLast(flag());
        case Request.EDITS_SEEN_FIELD_NUMBER -> into.setEditsSeen((int) number());
        case Request.SNAPSHOT_UNSEEN_FIELD_NUMBER -> into.setSnapshotUnseen(flag());
        case Request.GET_FIELD_NUMBER -> into.setGet(get(endOfOperation(into)));
        case Request.COMMIT_FIELD_NUMBER -> into.setCommit(commit(endOfOperation(into)));
        case Request.ROLLBACK_FIELD_NUMBER -> into.setRollback(rollback(endOfOperation(into)));
        default -> giveUp();
      }
    }
    return into.build();
  }

  private int endOfOperation(Request.Builder request) {
    return endOfFirst(request.getOperationCase() != Request.OperationCase.OPERATION_NOT_SET);
  }

  private Begin begin(int end) {
    Begin.Builder into = Begin.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Begin.BRANCH_FIELD_NUMBER -> into.setBranch((int) number());
        case Begin.GENERATION_FIELD_NUMBER -> into.setGeneration(number());
        case Begin.STRONG_FIELD_NUMBER -> into.setStrong(flag());
        case Begin.AT_FIELD_NUMBER -> into.setAt(number());
        case Begin.AFTER_FIELD_NUMBER -> into.setAfter(number());
        case Begin.OWN_LAST_FIELD_NUMBER -> into.setOwnLast(number());
        case Begin.STRETCHES_FIELD_NUMBER -> into.setStretches(flag());
        case Begin.STEADY_FIELD_NUMBER -> into.setSteady(flag());
        case Begin.STAMP_ON_DEMAND_FIELD_NUMBER -> into.setStampOnDemand(flag());
        case Begin.HAS_OTHER_NODES_FIELD_NUMBER -> into.setHasOtherNodes(flag());
        case Begin.FRESH_ONLY_FIELD_NUMBER -> into.setFreshOnly(flag());
        case Begin.MESSAGE_FIELD_NUMBER -> into.setMessage(text());
        case Begin.HELD_BACK_FIELD_NUMBER -> into.setHeldBack(decodeZigZag32((int) number()));
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Get get(int end) {
    Get.Builder into = Get.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Get.IDS_FIELD_NUMBER -> into.addIds(text());
        case Get.CONTENT_FIELD_NUMBER -> into.setContent(flag());
        case Get.LINKS_FIELD_NUMBER -> into.setLinks(flag());
        case Get.HELD_FIELD_NUMBER -> into.addHeld(held(end()));
        default -> giveUp();
      }
    }
    return into.build();
  }

  private LinksVersion held(int end) {
    LinksVersion.Builder into = LinksVersion.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case LinksVersion.ORIGIN_FIELD_NUMBER -> into.setOrigin(fixed());
        case LinksVersion.STAMP_FIELD_NUMBER -> into.setStamp(number());
        case LinksVersion.UNCHANGED_SINCE_FIELD_NUMBER -> into.setUnchangedSince(number());
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Commit commit(int end) {
    Commit.Builder into = Commit.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Commit.ID_FIELD_NUMBER -> into.setId(commitId(endOfFirst(into.hasId())));
        case Commit.OWN_LAST_FIELD_NUMBER -> into.setOwnLast(number());
        case Commit.ID_IS_NEW_FIELD_NUMBER -> into.setIdIsNew(flag());
        case Commit.SHOWS_SNAPSHOT_FIELD_NUMBER -> into.setShowsSnapshot(flag());
        default -> giveUp();
      }
    }
    return into.build();
  }

  private CommitId commitId(int end) {
    CommitId.Builder into = CommitId.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case CommitId.CLIENT_FIELD_NUMBER -> into.setClient(fixed());
        case CommitId.SEQUENCE_FIELD_NUMBER -> into.setSequence(number());
        case CommitId.SENT_FIELD_NUMBER -> into.setSent(number());
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Rollback rollback(int end) {
    expect(at == end);
    return Rollback.getDefaultInstance();
  }

  private Edit edit(int end) {
    Edit.Builder into = Edit.newBuilder();
    if (continues(end)) {
      switch (field()) {
        case Edit.SET_FIELD_NUMBER -> into.setSet(setProps(end()));
        case Edit.CREATE_FIELD_NUMBER -> into.setCreate(entity(end()));
        case Edit.SET_CONTENT_FIELD_NUMBER -> into.setSetContent(setContent(end()));
        case Edit.LINK_FIELD_NUMBER -> into.setLink(link(end()));
        case Edit.UNLINK_FIELD_NUMBER -> into.setUnlink(link(end()));
        default -> giveUp();
      }
    }
    expect(at == end);
    return into.build();
  }

  private SetProps setProps(int end) {
    SetProps.Builder into = SetProps.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case SetProps.ID_FIELD_NUMBER -> into.setId(text());
        case SetProps.PROPS_FIELD_NUMBER -> into.addProps(prop(end()));
        default -> giveUp();
      }
    }
    return into.build();
  }

  private SetContent setContent(int end) {
    SetContent.Builder into = SetContent.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case SetContent.ID_FIELD_NUMBER -> into.setId(text());
        case SetContent.CONTENT_FIELD_NUMBER -> into.setContent(bytes());
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Entity entity(int end) {
    Entity.Builder into = Entity.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Entity.ID_FIELD_NUMBER -> into.setId(text());
        case Entity.TYPE_FIELD_NUMBER -> into.setType(text());
        case Entity.PROPS_FIELD_NUMBER -> into.addProps(prop(end()));
        case Entity.CONTENT_FIELD_NUMBER -> into.setContent(bytes());
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Link link(int end) {
    Link.Builder into = Link.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Link.SOURCE_FIELD_NUMBER -> into.setSource(text());
        case Link.TYPE_FIELD_NUMBER -> into.setType(text());
        case Link.TARGET_FIELD_NUMBER -> into.setTarget(text());
        case Link.KEY_FIELD_NUMBER -> into.setKey(text());
        case Link.PROPS_FIELD_NUMBER -> into.addProps(prop(end()));
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Prop prop(int end) {
    Prop.Builder into = Prop.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Prop.NAME_FIELD_NUMBER -> into.setName(text());
        case Prop.VALUE_FIELD_NUMBER -> into.setValue(value(endOfFirst(into.hasValue())));
        default -> giveUp();
      }
    }
    return into.build();
  }

  private Value value(int end) {
    Value.Builder into = Value.newBuilder();
    while (continues(end)) {
      switch (field()) {
        case Value.FLAG_FIELD_NUMBER -> into.setFlag(flag());
        case Value.INTEGER_FIELD_NUMBER ->
            into.setInteger(CodedInputStream.decodeZigZag64(number()));
        case Value.REAL_FIELD_NUMBER -> into.setReal(Double.longBitsToDouble(fixed()));
        case Value.TEXT_FIELD_NUMBER -> into.setText(text());
        default -> giveUp();
      }
    }
    return into.build();
  }

  /** Whether the message that ends there has another field. */
  private boolean continues(int end) {
    return expect(at <= end) && at < end;
  }

  private int field() {
    long tag = varint();
    expect(tag >>> Short.SIZE == 0);
    wireType = WireFormat.getTagWireType((int) tag);
    return WireFormat.getTagFieldNumber((int) tag);
  }

  private boolean flag() {
    return number() != 0;
  }

  private long number() {
    return expect(wireType == WIRETYPE_VARINT) ? varint() : 0;
  }

  private long fixed() {
    if (!expect(wireType == WIRETYPE_FIXED64 && frame.length - at >= Long.BYTES)) {
      return 0;
    }
    at += Long.BYTES;
    return Long.reverseBytes((long) Slice.LONG.get(frame, at - Long.BYTES));
  }

  private String text() {
    int length = skip();
    expect(Utf8.isWellFormed(frame, at - length, length));
    return new String(frame, at - length, length, UTF_8);
  }

  private ByteString bytes() {
    int length = skip();
    return ByteString.copyFrom(frame, at - length, length);
  }

  /** Moves past a field that has a length, and returns that. */
  private int skip() {
    int length = end() - at;
    at += length;
    return length;
  }

  /** As {@link #end}. A message that comes a second time would have to be merged with the first. */
  private int endOfFirst(boolean cameBefore) {
    expect(!cameBefore);
    return end();
  }

  /** Reads a field's length, and returns where the field ends. */
  private int end() {
    long length = varint();
    boolean fits = length >= 0 && length <= frame.length - at;
    return expect(wireType == WIRETYPE_LENGTH_DELIMITED && fits) ? at + (int) length : at;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; at < frame.length; shift += 7) {
      byte next = frame[at++];
      value |= (next & 0x7fL) << shift;
      if (shift == Long.SIZE - 1 && (next & ~1) != 0) {
        break;
      } else if (next >= 0) {
        return value;
      }
    }
    giveUp();
    return 0;
  }

  /** Returns whether it goes on. */
  private boolean expect(boolean holds) {
    gaveUp |= !holds;
    return !gaveUp;
  }

  private void giveUp() {
    gaveUp = true;
  }
}
