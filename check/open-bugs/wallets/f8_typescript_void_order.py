"""A TypeScript program that opens its wallet and pays gets `beaten` for ever, once the order's lane has been closed."""

from lib import main, need


def test(net):
    proxy = net.proxy()
    proxy.drops = True
    folder, _, phrase = net.wallet(100)
    _, shop, _ = net.wallet()
    head = f"const phrase = '{phrase}', rent = {{ recipient: '{shop}', amount: 700n, reference: 'aa'.repeat(16) }};\n"
    need(net.node(head + f"say(await tried(open(phrase, 'a', '{proxy.url}', 3000).pay(rent)))") == "pending", "it should be pending")
    net.ok("thaw", "--lost-device", "--wallet", folder)
    codes = [net.node(head + "say(await tried(open(phrase, 'a').pay(rent)))") for _ in range(4)]
    state = net.node(head + "say((await open(phrase, 'a').history())[0].state)")
    paid = net.balance(shop)
    print(f"four runs of the program: {codes}; history() then says {state}; the shop has {paid}")
    control = net.node(head + "const wallet = open(phrase, 'a'); await wallet.sync(); say(await tried(wallet.pay(rent)))")
    print("control, with sync() first:", control)
    need(control == "ok" and net.balance(shop) == 700, "the control should pay once")
    return paid == 0


main(test)
