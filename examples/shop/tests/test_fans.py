"""The fans' page in a real browser, on a real cluster, with a mock issuer and a mock provider."""

import functools
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from epochwright import Client
from issuer import Issuer, serving
from playwright.sync_api import Browser, Locator, Page, expect, sync_playwright

import local
import provider

expect.set_options(timeout=120_000)


@pytest.fixture
def shop(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """The address of the page, which is nothing but files."""
    for words in ["ci", "--prefer-offline", "--no-audit"], ["run", "build"]:
        subprocess.run(["npm", *words], cwd=local.HERE / "fans", check=True)
    site, data = shutil.copytree(local.HERE / "fans/site", tmp_path / "site"), tmp_path / "data"
    files = functools.partial(SimpleHTTPRequestHandler, directory=str(site))
    server, issuer = ThreadingHTTPServer(("127.0.0.1", 0), files), Issuer("shop")
    # So the page must renew each fan's first token.
    issuer.first_lifetime = -1
    origin = f"http://localhost:{server.server_port}"
    options = [*issuer.options(), f"--allow-origins={origin}", "--port=11900", "--partitions=16"]
    with serving(server), serving(issuer), provider.running(delay=0, faults=0) as provider_url:
        monkeypatch.setenv("PROVIDER_URL", provider_url)
        monkeypatch.setenv("PROVIDER_TIMEOUT", "60")
        with local.cluster(data, *options, "--runners=1") as gateways:
            with Client(gateways, token=(data / "secrets/own.token").read_text()) as staff:
                show = staff.entity("show", "hamlet")
                show.open(price=2500, limit=4, sections=2, seats_per_section=10)
            settings = json.loads((site / "settings.json").read_text())
            settings |= {"gateways": gateways, "issuer": issuer.url}
            (site / "settings.json").write_text(json.dumps(settings))
            yield origin


@pytest.fixture
def browser() -> Iterator[Browser]:
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name a browser in $CHROMIUM"
    with sync_playwright() as it, it.chromium.launch(executable_path=chromium) as launched:
        yield launched


def seat(page: Page, number: int) -> Locator:
    return page.get_by_role("button", name=f"Seat {number}", exact=True)


def buy(page: Page, card: str, *seats: int) -> Locator:
    for number in seats:
        seat(page, number).click()
    page.get_by_label("Card").fill(card)
    page.get_by_role("button", name="Buy").click()
    return page.get_by_role("status")


def test_a_fan_signs_in_and_buys_while_a_visitor_watches(shop: str, browser: Browser) -> None:
    errors: list[str] = []
    visitor, ada = browser.new_page(), browser.new_page()
    for page in visitor, ada:
        page.set_default_timeout(120_000)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.goto(shop)
        expect(seat(page, 3)).to_be_enabled()
        expect(page.get_by_role("button", name="Buy")).to_be_hidden()

    ada.get_by_role("button", name="Sign in").click()
    ada.get_by_label("Name").fill("ada")
    ada.get_by_role("button", name="Continue").click()
    expect(ada.get_by_role("button", name="Sign out")).to_be_visible()
    expect(buy(ada, "stolen", 5)).to_have_text("The payment failed.")
    expect(buy(ada, "4242", 3, 4)).to_have_text("The seats are yours.")
    expect(ada.get_by_role("listitem")).to_have_text(["hamlet, section 1, seats 3, 4"])
    for page in visitor, ada:
        expect(page.locator("#seats :disabled")).to_have_text(["3", "4"])

    visitor.get_by_label("Section").select_option("2")
    expect(seat(visitor, 3)).to_be_enabled()
    ada.get_by_role("button", name="Sign out").click()
    expect(ada.get_by_role("button", name="Sign in")).to_be_visible()
    assert not errors
