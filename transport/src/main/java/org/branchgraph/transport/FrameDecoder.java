package org.branchgraph.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.branchgraph.core.net.Network;
import org.jspecify.annotations.Nullable;

/** Copies each frame into its array as it arrives, so that a large one is never held twice. */
final class FrameDecoder extends ByteToMessageDecoder {
  private byte @Nullable [] frame;
  private int filled;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws ProtocolException {
    if (frame == null) {
      if (in.readableBytes() < Integer.BYTES) {
        return;
      }
      int length = in.readInt();
      if (length < 0 || length > Network.FRAME_BYTES_MAX) {
        in.skipBytes(in.readableBytes());
        throw new ProtocolException("the peer announced a frame of " + length + " bytes");
      }
      frame = new byte[length];
      filled = 0;
    }
    int count = Math.min(in.readableBytes(), frame.length - filled);
    in.readBytes(frame, filled, count);
    filled += count;
    if (filled == frame.length) {
      out.add(frame);
      frame = null;
    }
  }
}
