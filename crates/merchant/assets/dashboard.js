// Reloads a page whose record has moved on, but never from under a form that someone has opened.

const standing = (page) => [...page.querySelectorAll(".heading, .notice")].map((part) => part.textContent).join();

async function look() {
  try {
    const answer = await fetch(location.href);
    const page = new DOMParser().parseFromString(await answer.text(), "text/html");
    if (answer.ok && standing(page) !== standing(document) && !document.querySelector("details[open]")) location.reload();
  } catch {
    // The service is away, and is asked again.
  }
  setTimeout(look, 2000);
}

setTimeout(look, 2000);
