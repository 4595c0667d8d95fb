"""Quotes both sides of a market around a price, and then around its own last fill.

It cancels its orders when it stops. If it dies or hangs, its dead man's switch ends them.

    python maker.py LAX-USD 25.00 --key trader.key --account 3
"""

import argparse
import asyncio
import signal
import sys

import quayside as q

LEAVING_S = 60


class Maker:
    def __init__(self, client: q.Client, signer: q.Signer, market: int, middle: int) -> None:
        self.client = client
        self.signer = signer
        self.market = market
        self.middle = middle
        self.open = q.OpenOrders(signer.account)

    async def quote(self, levels: int, lots: int, every: float, life: float) -> None:
        while True:
            operations = [q.cancel_after(await self.client.block_in(life))]
            for away in range(1, min(levels, self.middle - 1) + 1):
                operations.append(self.offer(2 * away - 1, "buy", self.middle - away, lots))
                operations.append(self.offer(2 * away, "sell", self.middle + away, lots))
            sent = await self.signer.send(*operations)
            await sent.accepted()  # so that rounds do not pile up in an outage
            await asyncio.sleep(every)

    def offer(self, order_id: int, side: q.Side, price: int, lots: int) -> q.Operation:
        """Moves a quote, or places it if it is not open.

        What the maker knows may be a block old, which is safe: a replacement of an order that has gone does nothing,
        and so does a second order with the same id.
        """
        old = self.open.get(self.market, order_id)
        make = q.replace_order if old else q.place_order
        lots += old.filled if old else 0
        return make(market=self.market, order_id=order_id, side=side, price=price, lots=lots, time_in_force="post_only")

    async def watch_posted(self) -> None:
        """This is the feed to keep books by: it has each change of an order once, whichever nodes fail."""
        listed = await self.client.orders(self.signer.account)
        self.open = q.OpenOrders(self.signer.account, listed.orders)
        async for update in self.client.watch_orders(
            self.signer.account, start=listed.position.transactions, signing_id=self.client.signing_id
        ):
            self.open.apply(update.events)
            for event in update.events:
                if event.kind == "filled" and event.market == self.market:
                    self.middle = event.price
                    self.report("posted", event.lots, event.price)

    async def watch_provisional(self) -> None:
        """Moves the quotes on the first news of a fill, which may yet be withdrawn."""
        account = self.signer.account
        told = {"ok", "no_such_order", "duplicate_order", "would_cross"}
        async for update in self.client.watch_provisional(accounts=[account]):
            for tx in update.transactions:
                for fill in tx.fills:
                    if fill.maker_account == account and fill.market == self.market:
                        self.middle = fill.price
                        self.report("provisional", fill.lots, fill.price)
                if tx.key == self.signer.key:
                    for outcome in set(tx.outcomes) - told:
                        told.add(outcome)
                        print(f"some quotes fail with {outcome}", file=sys.stderr)

    async def watch_best(self) -> None:
        """Follows a market that moves past the quotes, which would otherwise be refused for crossing it."""
        async for _, book, _ in self.client.live(f"provisional/best/{self.market}/instant").updates():
            if book and book.bids:
                self.middle = max(self.middle, book.bids[0].price)
            if book and book.asks:
                self.middle = min(self.middle, book.asks[0].price)

    def report(self, state: str, lots: int, price: int) -> None:
        size = self.client.catalog.format_lots(self.market, lots)
        print(f"{state:11} fill of {size} at {self.client.catalog.format_price(self.market, price)}", flush=True)


async def run(args: argparse.Namespace) -> None:
    network = q.Network.read(args.network)
    async with await q.Client.open(network) as client:
        market = client.catalog.market(args.market).id
        price = client.catalog.parse_price(market, args.price)
        lots = client.catalog.parse_lots(market, args.size) if args.size else 1
        account = q.parse_account(args.account) if args.account else None
        signer = await client.signer(q.read_key_file(args.key), account=account)
        maker = Maker(client, signer, market, price)

        stopped = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stopped.set)
        quoting = maker.quote(args.levels, lots, args.every, args.life)
        jobs = [stopped.wait(), quoting, maker.watch_posted(), maker.watch_provisional()]
        if network.relays:
            jobs.append(maker.watch_best())
        ended, running = await asyncio.wait(map(asyncio.create_task, jobs), return_when=asyncio.FIRST_COMPLETED)
        for task in running:
            task.cancel()

        await signer.cancel_everything(market, timeout=LEAVING_S)
        await signer.execute(q.cancel_after("never"), timeout=LEAVING_S)
        print("all orders are cancelled")
        for task in ended:
            task.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("market")
    parser.add_argument("price", help="the price to start from")
    parser.add_argument("--network", default=".quayside", help="the cluster's network.toml, or its folder")
    parser.add_argument("--key", default="trader.key", help="the trading key")
    parser.add_argument("--account", help="the account that the key was added to")
    parser.add_argument("--size", help="of each quote; one lot by default")
    parser.add_argument("--levels", type=int, default=5, help="quotes on each side, up to 127")
    parser.add_argument("--every", type=float, default=0.2, help="seconds between rounds of quotes")
    parser.add_argument("--life", type=float, default=30, help="seconds that the quotes may outlive their last round")
    try:
        asyncio.run(run(parser.parse_args()))
    except (q.QuaysideError, OSError) as error:
        sys.exit(f"maker: {error}")


if __name__ == "__main__":
    main()
