package org.branchgraph.server.front;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.List;
import java.util.Objects;
import org.branchgraph.api.CallHeaders;
import org.jspecify.annotations.Nullable;

/**
 * Moves a connection to the lane that its first call asks for. gRPC ties a stream to the loop that
 * it began on, so this reads along ahead of gRPC, holds that call back until the socket has moved,
 * and then leaves the pipeline.
 */
final class LaneSteering extends ChannelInboundHandlerAdapter {
  private static final int PREFACE_BYTES = Http2CodecUtil.connectionPrefaceBuf().readableBytes();

  /** A connection that has sent this much and no call stays where it is. */
  private static final int READ_BYTES_MAX = 16 << 10;

  private final List<EventLoop> loops;
  private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
  private final FirstHeaders first = new FirstHeaders();
  private final ByteBuf copy = Unpooled.buffer();
  private @Nullable ByteBuf held;

  LaneSteering(List<EventLoop> loops) {
    this.loops = loops;
  }

  /** The index of the lane that a header names, counting from 1, or -1 if it names none. */
  static int laneNamedBy(@Nullable CharSequence header, int lanes) {
    Integer asked = Ints.tryParse(Objects.toString(header, ""));
    return asked == null ? -1 : Math.floorMod(asked - 1, lanes);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf bytes = (ByteBuf) read;
    if (held == null) {
      EventLoop loop = readAlong(context, bytes);
      if (loop == null) {
        context.fireChannelRead(bytes);
        return;
      } else if (loop.inEventLoop()) {
        context.pipeline().remove(this);
        context.fireChannelRead(bytes);
        return;
      }
      held = Unpooled.buffer();
      // A read that is under way still ends on the first loop.
      Channel channel = context.channel();
      channel
          .deregister()
          .addListener(left -> loop.register(channel).addListener(came -> resume(context)));
    }
    held.writeBytes(bytes);
    bytes.release();
  }

  /** Returns the connection's loop, once that is known. */
  private @Nullable EventLoop readAlong(ChannelHandlerContext context, ByteBuf bytes) {
    EventLoop present = context.channel().eventLoop();
    int count = Math.min(bytes.readableBytes(), READ_BYTES_MAX - copy.writerIndex());
    copy.writeBytes(bytes, bytes.readerIndex(), count);
    if (copy.writerIndex() > PREFACE_BYTES) {
      try {
        reader.readFrame(
            context, copy.readerIndex(Math.max(PREFACE_BYTES, copy.readerIndex())), first);
      } catch (Http2Exception malformed) {
        // gRPC will meet the same, and tell the client.
        return present;
      }
    }
    if (first.headers == null) {
      return copy.writerIndex() < READ_BYTES_MAX ? null : present;
    }
    int lane = laneNamedBy(first.headers.get(CallHeaders.LANE.name()), loops.size());
    return lane < 0 ? present : loops.get(lane);
  }

  private void resume(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.pipeline().remove(this);
      context.fireChannelRead(Objects.requireNonNull(held)).fireChannelReadComplete();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    reader.close();
  }

  private static final class FirstHeaders extends Http2FrameAdapter {
    @Nullable Http2Headers headers;

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context, int stream, Http2Headers read, int padding, boolean last) {
      headers = Objects.requireNonNullElse(headers, read);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int stream,
        Http2Headers read,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      onHeadersRead(context, stream, read, padding, last);
    }
  }
}
