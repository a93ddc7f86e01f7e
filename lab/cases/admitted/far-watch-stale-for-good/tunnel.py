"""tunnel.py PORT RTT_MS: a tunnel to the mirror with that round trip. Opening a connection takes one too, as with TCP or ssh."""
import asyncio, sys
port, trip = int(sys.argv[1]), int(sys.argv[2]) / 1000

async def pipe(reader, writer):
    later = asyncio.get_running_loop().call_later
    try:
        while data := await reader.read(65536):
            later(trip / 2, writer.write, data)
    except OSError:
        pass
    later(trip / 2 + 0.001, writer.close)

async def carry(near_in, near_out):
    await asyncio.sleep(trip)
    far_in, far_out = await asyncio.open_connection("127.0.0.1", 7480)
    await asyncio.gather(pipe(near_in, far_out), pipe(far_in, near_out))

async def main():
    await (await asyncio.start_server(carry, "127.0.0.1", port)).serve_forever()

asyncio.run(main())
