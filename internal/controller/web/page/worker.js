// Keeps a copy of the page's files, and gives it when their server does not answer.
// The page then reads from the other members. No answer of the API is ever kept.

const files = ['/', '/style.css', '/icon.svg', '/callers.js', '/cells.js', '/detail.js', '/dom.js', '/flows.js', '/machines.js',
  '/main.js', '/sites.js', '/source.js', '/summary.js', '/timeline.js', '/traffic.js'];
const askMillis = 1500;

const keep = async () => (await caches.open('page')).addAll(files.map(file => new Request(file, { signal: AbortSignal.timeout(10 * askMillis) })));

// serverDown spares each file of one load the wait that the first has had.
let serverDown = false;

async function answer(event, path) {
  const copy = await caches.match(path);
  if (copy && serverDown && path !== '/') return copy;
  try {
    const response = await fetch(path, { signal: copy && AbortSignal.timeout(askMillis) });
    if (!response.ok) throw new Error(`${path} answered ${response.status}`);
    // The time limit also ends a body that is on its way, and by then the copy could not take its place.
    const whole = new Response(await response.blob(), response);
    serverDown = false;
    // The files are renewed together, so that the copy is of one release.
    if (path === '/') event.waitUntil(keep());
    return whole;
  } catch {
    serverDown = true;
    return copy ?? Response.error();
  }
}

addEventListener('install', event => event.waitUntil(keep().then(() => skipWaiting())));
addEventListener('fetch', event => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && files.includes(pathname)) event.respondWith(answer(event, pathname));
});
